package io.kindb.simulator.failure;

import static io.kindb.simulator.failure.FiniteDiskCluster.ROWS_PER_INSERT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SqlResult;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Loads skewed tenants onto finite, unequal disks while nodes are absent, die, join and leave. No
 * disk overflows, no row is lost, and writes resume after deletes.
 */
class RandomDiskCapacityTest {
  private static final int TENANT_COUNT = 24;
  private static final String NODES_QUERY =
      "SELECT node_id, replica_count, data_bytes, free_bytes FROM kindb.nodes";
  private static final int ROUND_COUNT = 4;
  private static final int MIN_CAPACITY_BYTES = 2_500_000;
  private static final int MAX_CAPACITY_BYTES = 10_000_000;

  private FiniteDiskCluster disks;
  private RandomGenerator random;
  private long minRowCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kindb.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kindb.seedCount", 8));
  }

  /** In the additional seed, a snapshot that a majority needs only just fits. */
  @ParameterizedTest
  @ValueSource(longs = 2899)
  @MethodSource("listSeeds")
  void noDiskOverflowsAndWritesResume(long seed) {
    random = new SplittableRandom(seed);
    int nodeCount = random.nextInt(3, 6);
    disks = new FiniteDiskCluster(seed, nodeCount);
    for (int index = 0; index < nodeCount; index++) {
      setRandomCapacity(index);
    }
    disks.setDeadNodeTimeout(random.nextBoolean() ? 5 : 300);
    disks.disableUndo();

    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound();
    }
    assertThat(disks.queryCount("SELECT count(*) FROM notes"))
        .as("rowCount with seed=%d", seed)
        .isGreaterThanOrEqualTo(minRowCount);
    for (int tenant = 0; tenant < TENANT_COUNT; tenant++) {
      disks.query("DELETE FROM notes WHERE tenant = " + tenant);
    }
    disks.runFor(30_000);

    assertThat(disks.queryProblems())
        .as("problems with seed=%d and nodes=%s", seed, disks.query(NODES_QUERY))
        .doesNotContain("disk", "catching up");
    for (int tenant = 0; tenant < TENANT_COUNT; tenant += 3) {
      disks.insertRows(tenant).requireSuccess();
    }
  }

  private void runRound() {
    int nodeIndex = random.nextInt(1, disks.cluster.getNodeCount());
    int eventIndex = random.nextInt(5);
    if (eventIndex == 0 || disks.cluster.isRemoved(nodeIndex)) {
      setRandomCapacity(disks.cluster.addNode());
    } else if (eventIndex == 1) {
      disks.startDecommission(nodeIndex);
    } else {
      disks.cluster.killNode(nodeIndex);
    }
    int tenantCount = random.nextBoolean() ? 1 : TENANT_COUNT;
    int firstTenant = random.nextInt(TENANT_COUNT);
    for (int count = random.nextInt(120); count > 0; count--) {
      SqlResult result = disks.insertRows((firstTenant + count % tenantCount) % TENANT_COUNT);
      minRowCount += result.error() == null ? ROWS_PER_INSERT : 0;
    }
    disks.cluster.startNode(nodeIndex);
    disks.runFor(random.nextInt(3_000, 12_000));
  }

  private void setRandomCapacity(int nodeIndex) {
    disks.setCapacity(nodeIndex, random.nextInt(MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES));
  }
}
