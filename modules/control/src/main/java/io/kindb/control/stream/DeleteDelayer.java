package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction.Change;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the DELETE of a row until no other row of the consumer references it (L6).
 *
 * <p>A deleted row is <i>pinned</i> while it has a tombstone. If a blocking key references its
 * table, or the delete may be a key update, it is pinned while its delete has any tombstone, since
 * that cascade may exempt a reference. A row is delayed exactly while a pinned row leads to it
 * through references of delayed rows.
 *
 * <p>Invariant: the state depends only on the log, and a {@link StreamPosition} has all of it
 * unless a cascade has overflowed.
 */
final class DeleteDelayer {
  /** The same on every node, so that each sends the same stream. */
  private static final long MAX_HEAP_BYTES = 48 << 20;

  private static final int HEAP_BYTES_PER_ROW = 400;

  /** Of each cascade's rows that are released early, only so many have their keys reported. */
  private static final int MAX_REPORTED_ROW_COUNT = 10_000;

  /**
   * The rows that one transaction has released although a reference to them may be removed later.
   *
   * @param cascadeIds the cascades that may still delete their children
   * @param omittedRelationIds the tables and indexes of which {@code keys} lacks some
   */
  record EarlyRelease(
      List<byte[]> keys, Set<TransactionId> cascadeIds, Set<Integer> omittedRelationIds) {}

  private static final class Node {
    final TableSchema table;

    /** Its primary and UNIQUE keys. */
    final List<byte[]> ownKeys;

    final List<byte[]> parentKeys;
    DelayedDelete delete;
    boolean isReleased;

    Node(TableSchema table, DelayedDelete delete) {
      this.table = table;
      this.delete = delete;
      Row row = table.getRowCodec().decodeRow(delete.key(), delete.storedValue());
      ownKeys = RowKeys.listOwnKeys(table, row);
      parentKeys = RowKeys.listParentKeys(table, row);
    }
  }

  private static final class Cascade {
    final Set<Node> pinnedNodes = new LinkedHashSet<>(0);
    final Set<Node> tombstoneNodes = new LinkedHashSet<>(2);
  }

  /** A cascade that has lost a pinned row. It has no effect on which rows are delayed. */
  private static final class AwaitedCascade {
    /** Those that it had then, until they end. Its roots outlast all its other descendants. */
    final Set<byte[]> tombstoneKeys = KeyMap.createLookupSet();

    int releasedCount;
  }

  /** From the oldest. */
  private final Set<Node> nodes = new LinkedHashSet<>();

  private final Map<byte[], Node> nodesByOwnKey = KeyMap.createLookupMap();
  private final Map<byte[], Set<Node>> childrenByParentKey = KeyMap.createLookupMap();
  private final Map<TransactionId, Cascade> cascadesById = new HashMap<>();

  /** The cascades that ran when the limit was exceeded. They pin only their tombstones. */
  private final Set<TransactionId> overflowedIds = new HashSet<>(0);

  /** The rows that the current transaction may have made releasable. */
  private final ArrayDeque<Node> candidates = new ArrayDeque<>();

  private final List<Node> releasedNodes = new ArrayList<>();
  private final Map<TransactionId, AwaitedCascade> awaitedById = new HashMap<>(0);

  // The early releases of the current transaction.

  private final List<byte[]> pinnedKeys = new ArrayList<>(0);
  private final List<byte[]> otherKeys = new ArrayList<>(0);
  private final Set<TransactionId> releasingIds = new HashSet<>(0);
  private final Set<Integer> omittedRelationIds = new HashSet<>(0);

  private long sizeBytes;

  boolean isEmpty() {
    return nodes.isEmpty();
  }

  /** Returns the size of {@link #listDeletes}, or the maximum if that is not the whole state. */
  long getSizeBytes() {
    return overflowedIds.isEmpty() ? sizeBytes : Long.MAX_VALUE;
  }

  long getHeapBytes() {
    return sizeBytes + (long) HEAP_BYTES_PER_ROW * nodes.size();
  }

  List<DelayedDelete> listDeletes() {
    return nodes.stream().map(node -> node.delete).toList();
  }

  void addDelete(TableSchema table, DelayedDelete delete) {
    var node = new Node(table, delete);
    node.ownKeys.forEach(this::releaseHolder);
    nodes.add(node);
    sizeBytes += delete.computeSizeBytes();
    node.ownKeys.forEach(key -> nodesByOwnKey.put(key, node));
    node.parentKeys.forEach(
        key -> childrenByParentKey.computeIfAbsent(key, _ -> new LinkedHashSet<>(2)).add(node));
    if (delete.hasTombstone()) {
      cascadesById.computeIfAbsent(delete.deleteId(), _ -> new Cascade()).tombstoneNodes.add(node);
    }
    candidates.add(node);
  }

  void endTombstone(byte[] rowKey) {
    removeAwaitedTombstones(keys -> keys.remove(rowKey));
    Node node = nodesByOwnKey.get(rowKey);
    if (node != null && node.delete.hasTombstone()) {
      clearTombstone(node);
      candidates.add(node);
    }
  }

  /** Releases the rows whose keys an insert or update takes. */
  void acceptWrite(Change change) {
    if (!nodes.isEmpty()) {
      RowKeys.listOwnKeys(change.table(), change.decodeNewRow()).forEach(this::releaseHolder);
    }
  }

  /** Releases the rows whose parent key {@code update} changes. Must follow the deletes. */
  void acceptUpdate(Change update) {
    TableSchema table = update.table();
    if (!nodes.isEmpty() && !table.getChildEdges().isEmpty()) {
      for (byte[] key :
          RowKeys.subtractKeys(
              RowKeys.listOwnKeys(table, update.decodeOldRow()),
              RowKeys.listOwnKeys(table, update.decodeNewRow()))) {
        releaseWithChildren(childrenByParentKey.getOrDefault(key, Set.of()));
      }
    }
  }

  /**
   * Releases the rows whose table is gone in {@code schema}, or has another name or key. Converts
   * the others.
   */
  void changeSchema(Schema schema) {
    var keptByTable = new HashMap<TableSchema, Boolean>();
    releaseWithChildren(
        nodes.stream()
            .filter(node -> !keptByTable.computeIfAbsent(node.table, old -> isKept(old, schema)))
            .toList());
    removeAwaitedTombstones(
        keys -> keys.removeIf(key -> schema.findTable(Keys.getRelationId(key)) == null));
    List<Node> oldNodes = List.copyOf(nodes);
    nodes.clear();
    nodesByOwnKey.clear();
    childrenByParentKey.clear();
    cascadesById.clear();
    candidates.clear();
    sizeBytes = 0;
    oldNodes.forEach(node -> addDelete(schema.getTable(node.table.getId()), node.delete));
  }

  private static boolean isKept(TableSchema oldTable, Schema schema) {
    TableSchema table = schema.findTable(oldTable.getId());
    return table != null && StreamProperties.hasSameIdentity(oldTable.getTable(), table.getTable());
  }

  /**
   * Ends a transaction, and returns the published deletes that it sends, from the oldest. Above the
   * memory limit, it releases the oldest rows, which with {@code prefersLeaves} have no delayed
   * child.
   */
  List<Change> takeReleasedDeletes(boolean prefersLeaves) {
    releaseCandidates();
    if (prefersLeaves && getHeapBytes() > MAX_HEAP_BYTES) {
      for (Node node : nodes) {
        if (cascadesById.containsKey(node.delete.deleteId())) {
          overflowedIds.add(node.delete.deleteId());
          candidates.add(node);
        }
      }
      releaseCandidates();
      releaseOldest(node -> !iterateChildren(node).hasNext());
      releaseOldest(_ -> true);
    }
    while (getHeapBytes() > MAX_HEAP_BYTES) {
      releaseNode(nodes.iterator().next());
      releaseCandidates();
    }
    if (releasedNodes.isEmpty()) {
      return List.of();
    }
    List<Change> changes =
        releasedNodes.stream()
            .filter(node -> node.delete.isPublished())
            .sorted(Comparator.comparingLong(node -> node.delete.lsn()))
            .map(
                node ->
                    new Change(
                        node.table,
                        node.delete.key(),
                        node.delete.storedValue(),
                        node.delete.key(),
                        /* newValue= */ null,
                        /* step= */ 0,
                        /* target= */ null,
                        node.delete.lsn()))
            .toList();
    releasedNodes.clear();
    return changes;
  }

  /** Returns the early releases since the previous call, or null if there were none. */
  @Nullable EarlyRelease takeEarlyRelease() {
    otherKeys.removeIf(key -> !isReferenced(key));
    EarlyRelease release =
        otherKeys.isEmpty() && releasingIds.isEmpty()
            ? null
            : new EarlyRelease(
                Stream.concat(pinnedKeys.stream(), otherKeys.stream()).toList(),
                Set.copyOf(releasingIds),
                Set.copyOf(omittedRelationIds));
    pinnedKeys.clear();
    otherKeys.clear();
    releasingIds.clear();
    omittedRelationIds.clear();
    return release;
  }

  void forgetEarlyReleases() {
    takeEarlyRelease();
    awaitedById.clear();
  }

  /** Returns whether that cascade may still delete a child of a row that was released early. */
  boolean isAwaited(TransactionId cascadeId) {
    return awaitedById.containsKey(cascadeId);
  }

  boolean isReferenced(byte[] key) {
    return childrenByParentKey.containsKey(key);
  }

  /** {@code commitLsn} must be that of a transaction. */
  boolean hasDeleteBelow(long commitLsn) {
    return !nodes.isEmpty() && nodes.iterator().next().delete.lsn() < commitLsn;
  }

  private void removeAwaitedTombstones(Predicate<Set<byte[]>> removal) {
    awaitedById
        .values()
        .removeIf(
            awaited -> removal.test(awaited.tombstoneKeys) && awaited.tombstoneKeys.isEmpty());
  }

  /** Frees a share of the limit, so that each pass over all rows releases many. */
  private void releaseOldest(Predicate<Node> condition) {
    if (getHeapBytes() <= MAX_HEAP_BYTES - MAX_HEAP_BYTES / 16) {
      return;
    }
    for (Node node : List.copyOf(nodes)) {
      if (getHeapBytes() <= MAX_HEAP_BYTES - MAX_HEAP_BYTES / 8) {
        return;
      }
      if (!node.isReleased && condition.test(node)) {
        releaseNode(node);
        releaseCandidates();
      }
    }
  }

  private void releaseCandidates() {
    while (!candidates.isEmpty()) {
      Node candidate = candidates.remove();
      if (candidate.isReleased) {
        continue;
      }
      if (overflowedIds.contains(candidate.delete.deleteId())
          && !candidate.delete.hasTombstone()
          && !iterateChildren(candidate).hasNext()
          && isPinned(candidate)) {
        releaseNode(candidate);
      } else {
        findUnpinnedDescendants(candidate).forEach(this::releaseNode);
      }
    }
  }

  /** Returns {@code root} and all rows that lead to it, or none if one of them is pinned. */
  private Set<Node> findUnpinnedDescendants(Node root) {
    if (isPinned(root)) {
      return Set.of();
    }
    var descendants = new LinkedHashSet<>(List.of(root));
    var path = new ArrayDeque<>(List.of(iterateChildren(root)));
    while (!path.isEmpty()) {
      if (!path.getLast().hasNext()) {
        path.removeLast();
        continue;
      }
      Node child = path.getLast().next();
      if (isPinned(child)) {
        return Set.of();
      }
      if (descendants.add(child)) {
        path.add(iterateChildren(child));
      }
    }
    return descendants;
  }

  /** A row that its cascade pins becomes a candidate again at the end of that. */
  private boolean isPinned(Node node) {
    if (node.delete.hasTombstone()) {
      return true;
    }
    Cascade cascade = cascadesById.get(node.delete.deleteId());
    if (cascade == null || !mayHaveExemptReference(node)) {
      return false;
    }
    cascade.pinnedNodes.add(node);
    return true;
  }

  private static boolean mayHaveExemptReference(Node node) {
    return node.delete.mayBeKeyUpdate()
        || node.table.getChildEdges().stream()
            .anyMatch(edge -> edge.getDeleteBehavior().isBlocking());
  }

  private Iterator<Node> iterateChildren(Node parent) {
    List<Set<Node>> childSets =
        parent.ownKeys.stream().map(childrenByParentKey::get).filter(Objects::nonNull).toList();
    return childSets.size() == 1
        ? childSets.getFirst().iterator()
        : childSets.stream().flatMap(Set::stream).iterator();
  }

  /** Releases the row that has {@code key}, if it is delayed. */
  void releaseHolder(byte[] key) {
    Node holder = nodesByOwnKey.get(key);
    if (holder != null) {
      releaseWithChildren(List.of(holder));
    }
  }

  private void recordRelease(Node node) {
    TransactionId id = node.delete.deleteId();
    if (!isAwaited(id) && isPinned(node)) {
      var created = new AwaitedCascade();
      requireNonNull(cascadesById.get(id))
          .tombstoneNodes
          .forEach(holder -> created.tombstoneKeys.add(holder.delete.key()));
      awaitedById.put(id, created);
    }
    AwaitedCascade awaited = awaitedById.get(id);
    if (awaited != null && (node.delete.hasTombstone() || mayHaveExemptReference(node))) {
      releasingIds.add(id);
      if (++awaited.releasedCount > MAX_REPORTED_ROW_COUNT) {
        node.ownKeys.forEach(key -> omittedRelationIds.add(Keys.getRelationId(key)));
      } else {
        pinnedKeys.addAll(node.ownKeys);
      }
    } else {
      otherKeys.addAll(node.ownKeys);
    }
  }

  private void releaseWithChildren(Collection<Node> roots) {
    var remaining = new ArrayDeque<>(roots);
    while (!remaining.isEmpty()) {
      Node node = remaining.remove();
      if (!node.isReleased) {
        iterateChildren(node).forEachRemaining(remaining::add);
        releaseNode(node);
      }
    }
  }

  private void releaseNode(Node node) {
    recordRelease(node);
    node.isReleased = true;
    nodes.remove(node);
    releasedNodes.add(node);
    sizeBytes -= node.delete.computeSizeBytes();
    node.ownKeys.forEach(nodesByOwnKey::remove);
    Cascade cascade = cascadesById.get(node.delete.deleteId());
    if (cascade != null) {
      cascade.pinnedNodes.remove(node);
    }
    if (node.delete.hasTombstone()) {
      clearTombstone(node);
    }
    for (byte[] key : node.parentKeys) {
      childrenByParentKey.computeIfPresent(
          key, (_, children) -> children.remove(node) && children.isEmpty() ? null : children);
      Node parent = nodesByOwnKey.get(key);
      if (parent != null) {
        candidates.add(parent);
      }
    }
  }

  private void clearTombstone(Node node) {
    node.delete = node.delete.withoutTombstone();
    Cascade cascade = requireNonNull(cascadesById.get(node.delete.deleteId()));
    cascade.tombstoneNodes.remove(node);
    if (cascade.tombstoneNodes.isEmpty()) {
      cascadesById.remove(node.delete.deleteId());
      overflowedIds.remove(node.delete.deleteId());
      candidates.addAll(cascade.pinnedNodes);
    }
  }
}
