package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.TransactionSize;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Parent keys, and the rows that they reach through cascading edges, read one level per round trip.
 * Each key is read once, so diamonds and cycles terminate. The walk continues through a row that
 * the transaction itself deletes, with the references that the row had.
 */
final class AncestorGraph {
  /** One referenced key. Its other fields are set by {@link #load}. */
  static final class Node {
    final Edge edge;
    final byte[] key;
    final List<Node> parents = new ArrayList<>(2);
    KeyMatches matches = NOT_LOADED;

    boolean walked;

    /** Whether a new reference points at the key, which makes it more than an ancestor. */
    boolean referenced;

    /** Whether the row is taken to exist without a read, so that only its condition verifies it. */
    boolean assumedLive;

    /** Whether a stored row references the key under a validated constraint, so it must exist. */
    boolean hasStoredChild;

    private Node(Edge edge, byte[] key) {
      this.edge = edge;
      this.key = key;
    }

    @Nullable Row getRow() {
      return matches.getRows().isEmpty() ? null : matches.getRows().getFirst();
    }

    RowLockMode getLockMode() {
      return referenced ? RowLockMode.KEY_SHARE : RowLockMode.ANCESTOR;
    }

    /** Returns the transaction's change that has taken the key away from its row, if any. */
    @Nullable RowChange getOwnRemoval() {
      return getRow() != null || matches.getOwnChanges().isEmpty()
          ? null
          : matches.getOwnChanges().getFirst();
    }
  }

  private static final KeyMatches NOT_LOADED = new KeyMatches();
  private static final int MAX_RETAINED_NODE_COUNT = 1_024;
  private static final int MAX_RETAINED_HASH_COUNT = 90_000;

  /** A node and a narrow row. The {@link RowReader} counts the rest of a wide one. */
  private static final long HEAP_BYTES_PER_NODE = 640;

  private final WriteScope scope;
  private final RowReader reader;
  private final Predicate<Edge> isCascade;
  private final boolean assumesRoots;
  private final SortedMap<byte[], Node> nodes = new TreeMap<>(Bytes.ORDER);
  private List<Node> unloadedNodes = new ArrayList<>();
  private List<Node> unexpandedNodes = new ArrayList<>();

  /** The heap of the nodes that {@link #load} has added. */
  private long ancestorBytes;

  AncestorGraph(WriteScope scope, Predicate<Edge> isCascade) {
    this(scope, isCascade, false);
  }

  /** With {@code assumesRoots}, a row of a table that has no ancestors is not read. */
  AncestorGraph(WriteScope scope, Predicate<Edge> isCascade, boolean assumesRoots) {
    this.assumesRoots = assumesRoots;
    this.scope = scope;
    this.reader = scope.createRowReader();
    this.isCascade = isCascade;
  }

  Collection<Node> getNodes() {
    return nodes.values();
  }

  /** Returns {@code startNodes} and their loaded ancestors, each once, in breadth-first order. */
  static List<Node> listReachableNodes(List<Node> startNodes) {
    return listReachableNodes(startNodes, _ -> true);
  }

  /** The same, but continues only to the parents of nodes that satisfy {@code isTraversed}. */
  static List<Node> listReachableNodes(List<Node> startNodes, Predicate<Node> isTraversed) {
    var visited = new HashSet<Node>();
    var reachable = new ArrayList<Node>();
    startNodes.stream().filter(visited::add).forEach(reachable::add);
    for (int index = 0; index < reachable.size(); index++) {
      Node node = reachable.get(index);
      if (isTraversed.test(node)) {
        node.parents.stream().filter(visited::add).forEach(reachable::add);
      }
    }
    return reachable;
  }

  /** Adds one parent key, and with {@code walk} its ancestors too. */
  Node addKey(Edge edge, byte[] parentKey, boolean walk) {
    Node node = nodes.get(parentKey);
    if (node == null) {
      node = new Node(edge, parentKey);
      nodes.put(parentKey, node);
      ancestorBytes += HEAP_BYTES_PER_NODE + parentKey.length;
      node.assumedLive = assumesRoots && isStoredRoot(edge, parentKey);
      if (!node.assumedLive) {
        unloadedNodes.add(node);
      }
    }
    if (walk && !node.walked) {
      node.walked = true;
      unexpandedNodes.add(node);
    }
    return node;
  }

  /** Adds all ancestors of {@code row}, and returns the nodes of its parents. */
  List<Node> addAncestors(TableSchema table, Row row) {
    var parents = new ArrayList<Node>(2);
    boolean stored = scope.buffer().findChange(row.key()) == null;
    for (Edge edge : table.getParentEdges()) {
      byte[] parentKey = isCascade.test(edge) ? Edges.computeParentKey(edge, row) : null;
      if (parentKey != null) {
        Node parent = addKey(edge, parentKey, true);
        parent.hasStoredChild |= stored && !edge.allowsDanglingReferences();
        parents.add(parent);
      }
    }
    return parents;
  }

  long getAncestorBytes() {
    return ancestorBytes;
  }

  Promise<Unit> load() {
    return load(CheckGroup.createSingleMember(scope));
  }

  /** Reads the added keys and their ancestors, within the memory that {@code member} is granted. */
  Promise<Unit> load(CheckGroup.Member member) {
    List<Node> startNodes = List.copyOf(nodes.values());
    ancestorBytes = 0;
    return Promise.repeatWhile(() -> loadLevel(member, startNodes))
        .andFinally(member::releaseMemory);
  }

  /** Yields whether another level follows. */
  private Promise<Boolean> loadLevel(CheckGroup.Member member, List<Node> startNodes) {
    TransactionSize.checkLookupSize(scope.buffer().getLoop(), nodes.size());
    return member
        .reserveMemory(ancestorBytes + reader.getHeldRowBytes())
        .then(
            granted -> {
              if (granted) {
                return readLevel().map(_ -> expandLevel());
              }
              dropAncestors(startNodes);
              return member.awaitResumption().map(_ -> true);
            });
  }

  /** Keeps only {@code startNodes} and their rows, from which the walk then begins again. */
  private void dropAncestors(List<Node> startNodes) {
    startNodes.forEach(node -> nodes.remove(node.key));
    dropNodes();
    unloadedNodes = new ArrayList<>();
    unexpandedNodes = new ArrayList<>();
    ancestorBytes = 0;
    for (Node node : startNodes) {
      nodes.put(node.key, node);
      node.parents.clear();
      if (!node.assumedLive && node.matches.equals(NOT_LOADED)) {
        unloadedNodes.add(node);
      }
      if (node.walked) {
        unexpandedNodes.add(node);
      }
    }
  }

  private void dropNodes() {
    nodes.values().forEach(node -> reader.releaseRows(node.matches));
    nodes.clear();
  }

  /**
   * In place of {@link #load}, yields whether one of the first {@code maxNodeCount} nodes has a
   * tombstone. Of the nodes that it has passed it keeps only hashes, so a deep chain takes little
   * memory, and diamonds and cycles are not read again.
   */
  Promise<Boolean> searchTombstone(int maxNodeCount) {
    int[] nodeCount = {0};
    boolean[] found = {false};
    var visitedHashes = new LongOpenHashSet();
    return Promise.repeatWhile(
            () -> {
              if (nodes.size() > MAX_RETAINED_NODE_COUNT) {
                dropNodes();
              }
              if (visitedHashes.size() > MAX_RETAINED_HASH_COUNT) {
                visitedHashes.clear();
              }
              unloadedNodes.removeIf(node -> !visitedHashes.add(Keys.computeHash(node.key)));
              List<Node> level = unloadedNodes;
              nodeCount[0] += level.size();
              return readLevel()
                  .map(
                      _ -> {
                        found[0] =
                            level.stream()
                                .anyMatch(
                                    node ->
                                        node.getRow() == null
                                            && node.matches.getTombstoneKey() != null);
                        return !found[0] && nodeCount[0] < maxNodeCount && expandLevel();
                      });
            })
        .map(_ -> found[0]);
  }

  private boolean isStoredRoot(Edge edge, byte[] parentKey) {
    return edge.getForeignKey().referencesPrimaryKey()
        && edge.getParent().getParentEdges().stream().noneMatch(isCascade)
        && scope.buffer().findChange(parentKey) == null;
  }

  private Promise<List<Unit>> readLevel() {
    var rowNodes = new ArrayList<Node>();
    var rowKeys = new ArrayList<byte[]>();
    var indexNodes = new ArrayList<Node>();
    for (Node node : unloadedNodes) {
      if (node.edge.getForeignKey().referencesPrimaryKey()) {
        rowNodes.add(node);
        rowKeys.add(node.key);
      } else {
        indexNodes.add(node);
      }
    }
    unloadedNodes = new ArrayList<>();
    Promise<Unit> rowsRead =
        reader
            .matchRowKeys(scope.schema(), rowKeys)
            .map(
                results -> {
                  for (int index = 0; index < results.size(); index++) {
                    rowNodes.get(index).matches = results.get(index);
                  }
                  return Unit.VALUE;
                });
    return Promise.all(List.of(rowsRead, Parallel.forEach(indexNodes, this::readIndexNode)));
  }

  private Promise<KeyMatches> readIndexNode(Node node) {
    return reader
        .matchPrefix(
            node.edge.getParent(), requireNonNull(Edges.findParentIndex(node.edge)), node.key)
        .map(matches -> node.matches = matches);
  }

  /** Returns whether another level follows. */
  private boolean expandLevel() {
    List<Node> level = unexpandedNodes;
    unexpandedNodes = new ArrayList<>();
    for (Node node : level) {
      RowChange removal = node.getOwnRemoval();
      Row row = removal == null ? node.getRow() : removal.base();
      if (row != null) {
        node.parents.addAll(addAncestors(node.edge.getParent(), row));
      }
    }
    return !unexpandedNodes.isEmpty();
  }
}
