package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The keys and references that a transaction block's rows had after each of its statements.
 *
 * <p>A block commits only if every foreign key would hold after each statement, were all of them
 * run at the commit. The other commit checks see only the net effect. Row locks close most of that
 * gap, but not for a constraint that was added after the statement, or an ancestor that was moved
 * since.
 */
final class BlockHistory {
  private final WriteBuffer buffer;
  private final Map<Integer, List<RowDelta>> deltasByTableId = new LinkedHashMap<>();
  private final Map<Integer, KeySpanIndex> holdersByForeignKeyId = new HashMap<>();
  private final Map<Integer, KeySpanIndex> releasesByForeignKeyId = new HashMap<>();

  /** {@code deltas} are empty for one statement, which its net effect describes. */
  BlockHistory(WriteBuffer buffer, List<RowDelta> deltas) {
    this.buffer = buffer;
    for (RowDelta delta : deltas) {
      deltasByTableId.computeIfAbsent(delta.table().getId(), _ -> new ArrayList<>()).add(delta);
    }
  }

  /** Fails if a written row referenced a key while the block's own rows show it to be absent. */
  Promise<Unit> checkOwnParents() {
    Promise<Unit> checked = Promise.done();
    for (Edge edge : listEdges()) {
      checked =
          checked
              .then(_ -> getHolders(edge).collectInSlices())
              .then(_ -> getReleases(edge).collectInSlices())
              .then(_ -> checkOwnParents(edge));
    }
    return checked;
  }

  private Promise<Unit> checkOwnParents(Edge edge) {
    Map<byte[], List<KeySpan>> holders = getHolders(edge).getSpansByKey();
    return buffer.runPass(
        holders.isEmpty() ? List.of() : listDeltas(edge.getChild()),
        child -> {
          for (KeySpan reference : listReferences(buffer, edge, child.change())) {
            List<KeySpan> spans = holders.get(reference.key());
            if (spans != null && isOrphaned(edge, reference, spans)) {
              throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
            }
          }
        });
  }

  /**
   * Throws if a statement after {@code statementNumber} released a blocking reference to {@code
   * parent}, which that statement's cascade deletes, or if that cascade itself released a RESTRICT
   * reference.
   */
  void checkCascadedParent(Edge edge, Row parent, int statementNumber) {
    Map<byte[], List<KeySpan>> releases = getReleases(edge).getSpansByKey();
    byte[] key = releases.isEmpty() ? null : Edges.computeReferencedKey(edge, parent);
    if (key != null
        && !Edges.mayDeferRemoval(edge, edge.getDeleteBehavior())
        && releases.getOrDefault(key, List.of()).stream()
            .anyMatch(reference -> isBlocker(edge, reference, statementNumber))) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  /** Returns whether a statement has released a reference on {@code edge}. */
  boolean hasReleases(Edge edge) {
    return !getReleases(edge).getSpansByKey().isEmpty();
  }

  private static boolean isBlocker(Edge edge, KeySpan reference, int statementNumber) {
    return reference.contains(statementNumber)
        || (edge.getDeleteBehavior() == DeleteBehavior.RESTRICT
            && reference.end() == statementNumber
            && requireNonNull(reference.release()).cascaded());
  }

  /** Visits the parent keys that one statement referenced and a later one released. */
  void forEachTransientReference(BiConsumer<Edge, byte[]> visitor) {
    for (Edge edge : listEdges()) {
      getReleases(edge)
          .getSpansByKey()
          .forEach(
              (key, references) -> {
                if (references.stream().anyMatch(span -> isImmediate(edge, span))) {
                  visitor.accept(edge, key);
                }
              });
    }
  }

  /** Returns whether a row that the block wrote had {@code parentKey} at any time. */
  boolean hasHolder(Edge edge, byte[] parentKey) {
    return getHolders(edge).getSpansByKey().containsKey(parentKey);
  }

  /**
   * Returns the first statement that left the key of the committed row {@code parent} without any
   * row, or {@link KeySpan#UNRELEASED}.
   */
  int findRemoval(Edge edge, Row parent) {
    Map<byte[], List<KeySpan>> holders = getHolders(edge).getSpansByKey();
    byte[] key = holders.isEmpty() ? null : Edges.computeReferencedKey(edge, parent);
    List<KeySpan> spans = key == null ? null : holders.get(key);
    return spans == null ? KeySpan.UNRELEASED : findGap(spans, KeySpan.STORED);
  }

  /** Returns the statement since which the live row of {@code change} has had its reference. */
  static int findReferenceStart(WriteBuffer buffer, Edge edge, @Nullable RowChange change) {
    return change == null ? KeySpan.STORED : listReferences(buffer, edge, change).getLast().start();
  }

  /** Returns the statement in which the committed row of {@code change} lost its referenced key. */
  static int findStoredKeyRelease(Edge edge, RowChange change) {
    return KeySpan.listSpans(
            change,
            row -> Edges.computeReferencedKey(edge, row),
            RowChange::statementNumber,
            RowChange::statementNumber)
        .getFirst()
        .end();
  }

  /**
   * A reference that is never released is judged by {@link RemovedKeyCheck}, since a cascade may
   * exempt it. A stored reference may dangle until the key is first taken.
   */
  private static boolean isOrphaned(Edge edge, KeySpan reference, List<KeySpan> holders) {
    if (isImmediate(edge, reference) && findGap(holders, reference.start()) == reference.start()) {
      return true;
    }
    int gap = findGap(holders, Math.max(reference.start(), holders.getFirst().start()));
    if (reference.release() == null || gap >= reference.end()) {
      return false;
    }
    if (reference.start() != KeySpan.STORED && edge.allowsTransientViolations()) {
      return false;
    }
    DeleteBehavior behavior = findRemovalBehavior(edge, holders, gap);
    return behavior != DeleteBehavior.IGNORE && !Edges.mayDeferRemoval(edge, behavior);
  }

  private static boolean isImmediate(Edge edge, KeySpan reference) {
    return reference.start() != KeySpan.STORED && !edge.allowsTransientViolations();
  }

  private static DeleteBehavior findRemovalBehavior(Edge edge, List<KeySpan> holders, int gap) {
    for (KeySpan holder : holders) {
      if (holder.end() == gap) {
        RowChange release = requireNonNull(holder.release());
        if (release.row() != null || release.rekeyed()) {
          return ConstraintTiming.IMMEDIATE.getUpdateBehavior(edge);
        }
      }
    }
    return edge.getDeleteBehavior();
  }

  /** Returns the first statement from {@code start} on that none of {@code holders} contains. */
  private static int findGap(List<KeySpan> holders, int start) {
    int gap = start;
    for (KeySpan holder : holders) {
      gap = holder.contains(gap) ? holder.end() : gap;
    }
    return gap;
  }

  private static List<KeySpan> listReferences(WriteBuffer buffer, Edge edge, RowChange change) {
    return KeySpan.listSpans(
        change,
        row -> Edges.computeParentKey(edge, row),
        write ->
            write.keptForeignKeyIds().contains(edge.getForeignKey().id())
                ? KeySpan.STORED
                : buffer.getActionStatement(write),
        RowChange::statementNumber);
  }

  private static List<KeySpan> listHeldKeys(WriteBuffer buffer, Edge edge, RowChange change) {
    return KeySpan.listSpans(
        change,
        row -> Edges.computeReferencedKey(edge, row),
        RowChange::statementNumber,
        buffer::getActionStatement);
  }

  /** Returns the enforced foreign keys of the written tables. */
  private List<Edge> listEdges() {
    var edges = new ArrayList<Edge>(0);
    for (List<RowDelta> deltas : deltasByTableId.values()) {
      deltas.getFirst().table().getParentEdges().stream()
          .filter(Edge::isEnforcedOnWrites)
          .forEach(edges::add);
    }
    return edges;
  }

  private List<RowDelta> listDeltas(TableSchema table) {
    return deltasByTableId.getOrDefault(table.getId(), List.of());
  }

  /** Returns the spans of the written parents by key. */
  private KeySpanIndex getHolders(Edge edge) {
    return getSpans(
        holdersByForeignKeyId,
        edge,
        edge.getParent(),
        change -> listHeldKeys(buffer, edge, change));
  }

  /** Returns the spans of the references that written children have released, by parent key. */
  private KeySpanIndex getReleases(Edge edge) {
    return getSpans(
        releasesByForeignKeyId,
        edge,
        edge.getChild(),
        change ->
            !KeySpan.mayRelease(change)
                ? List.of()
                : listReferences(buffer, edge, change).stream()
                    .filter(span -> span.release() != null)
                    .toList());
  }

  private KeySpanIndex getSpans(
      Map<Integer, KeySpanIndex> cache,
      Edge edge,
      TableSchema table,
      Function<RowChange, List<KeySpan>> lister) {
    return cache.computeIfAbsent(
        edge.getForeignKey().id(), _ -> new KeySpanIndex(buffer, listDeltas(table), lister));
  }
}
