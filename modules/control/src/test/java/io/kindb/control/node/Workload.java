package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clients that write to {@code p(id)} and {@code t(id, a, b)} through random nodes. They only set
 * references to parents that they have not deleted, and give each row a distinct {@code b}.
 */
final class Workload {
  static final long FIRST_INSERTED_ID = 1_000_000;
  private static final int CLIENT_COUNT = 4;
  private static final long THINK_TIME_MILLIS = 5;
  private static final long STATEMENT_TIMEOUT_MILLIS = 30_000;

  private final TestCluster cluster;
  private final RandomGenerator random;
  private final int parentCount;
  private final int childCount;
  private final List<Long> acknowledgedIds = new ArrayList<>();
  private long nextId = FIRST_INSERTED_ID;
  private int runningClientCount = CLIENT_COUNT;
  private boolean stopped;

  /** Starts clients that insert new children, and update and delete the initial ones. */
  Workload(TestCluster cluster, int parentCount, int childCount) {
    this.cluster = cluster;
    this.parentCount = parentCount;
    this.childCount = childCount;
    random = cluster.simulation.getRandom();
    IntStream.range(0, CLIENT_COUNT).forEach(_ -> runClient());
  }

  /** Stops the clients, and requires that every acknowledged insert is there. */
  void stopAndVerify() {
    stopped = true;
    cluster.simulation.runUntil(() -> runningClientCount == 0);
    cluster.assertConsistent();
    assertThat(acknowledgedIds).isNotEmpty();
    Set<Object> ids =
        cluster.readRows("t").stream().map(row -> row.values()[0]).collect(Collectors.toSet());
    assertThat(acknowledgedIds).allMatch(ids::contains);
  }

  /** A statement on a node that crashes never ends, so the client also moves on after a timeout. */
  private void runClient() {
    if (stopped) {
      runningClientCount--;
      return;
    }
    var ended = new Promise<Unit>();
    cluster.simulation.schedule(STATEMENT_TIMEOUT_MILLIS, () -> ended.complete(Unit.VALUE));
    executeStatement(cluster.selectServingNode())
        .onComplete(
            (_, failure) -> {
              if (failure != null && !isRetryable(failure)) {
                throw new AssertionError("seed=" + cluster.simulation.getSeed(), failure);
              }
              ended.complete(Unit.VALUE);
            });
    ended.onValue(_ -> cluster.simulation.schedule(THINK_TIME_MILLIS, this::runClient));
  }

  private Promise<?> executeStatement(TestNode node) {
    long id = nextId++;
    long parentId = random.nextInt(parentCount);
    return switch (random.nextInt(4)) {
      case 0 -> node.insertRow("t", id, parentId, id).map(_ -> acknowledgedIds.add(id));
      case 1 -> node.updateRow("t", random.nextInt(childCount), 1, parentId);
      case 2 -> node.updateRow("t", random.nextInt(childCount), 2, id);
      default -> node.deleteRow("t", random.nextInt(childCount));
    };
  }

  private static boolean isRetryable(RuntimeException failure) {
    return failure instanceof SqlException error
        && (error.getSqlState() == SqlState.SERIALIZATION_FAILURE
            || error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN);
  }
}
