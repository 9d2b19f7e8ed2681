package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of the two stores that hold acknowledged writes is damaged, while the other is down (I4). */
final class DamagedStoreTest {
  private static final String SEGMENT_NAME = "wal/000000.wal";
  private static final int WRITE_COUNT = 10;

  private TestCluster cluster;
  private TestNode intactNode;
  private TestNode damagedNode;
  private TestNode laggingNode;

  @BeforeEach
  void createLatestCluster() {
    createCluster(ClusterVersion.LATEST);
  }

  static IntStream listLostByteCounts() {
    return IntStream.iterate(1, count -> count < 2_000, count -> count + 1 + count / 3);
  }

  static List<String> listFileNames() {
    return List.of(SEGMENT_NAME, "replication/identity", "replication/boots", "replication/peers");
  }

  @ParameterizedTest
  @MethodSource("listLostByteCounts")
  void truncatedWalLosesNoWrite(int lostByteCount) {
    assertNoWriteIsLost(disk -> disk.replaceFile(SEGMENT_NAME, readPrefix(disk, lostByteCount)));
  }

  @ParameterizedTest
  @MethodSource("listLostByteCounts")
  void zeroedWalTailLosesNoWrite(int lostByteCount) {
    assertNoWriteIsLost(
        disk ->
            disk.replaceFile(SEGMENT_NAME, Arrays.copyOf(readPrefix(disk, lostByteCount), 65_536)));
  }

  @ParameterizedTest
  @MethodSource("listFileNames")
  void deletedFileLosesNoWrite(String name) {
    assertNoWriteIsLost(disk -> disk.deleteFile(name));
  }

  @ParameterizedTest
  @MethodSource("listFileNames")
  void corruptFileLosesNoWrite(String name) {
    assertNoWriteIsLost(
        disk -> {
          byte[] content = disk.readFile(name);
          content[0] ^= 0x10;
          disk.replaceFile(name, content);
        });
  }

  @Test
  void truncatedWalOfRelease3LosesNoWrite() {
    createCluster(/* clusterVersion= */ 3);
    assertNoWriteIsLost(
        disk -> {
          disk.listStamps("replication/wal-end").forEach(disk::deleteStamp);
          disk.replaceFile(SEGMENT_NAME, readPrefix(disk, 1_000));
        });
  }

  @Test
  void truncatedWalIsDetectedAfterAPowerLoss() {
    cluster.write(0, 100);
    cluster.simulation.runFor(1_500);
    damagedNode.machine.crash();
    Disk disk = damagedNode.machine.getDisk();
    disk.replaceFile(SEGMENT_NAME, readPrefix(disk, 1));

    damagedNode.start();

    assertThat(damagedNode.invalidStore).hasMessageContaining("was synced up to");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {SEGMENT_NAME, "replication/boots", "replication/boots,replication/identity"})
  void storeServesAgainOnceItsMissingFilesAreBack(String nameList) {
    cluster.simulation.runFor(1_500);
    cluster.nodes.forEach(node -> node.machine.kill());
    Disk disk = damagedNode.machine.getDisk();
    List<String> names = List.of(nameList.split(","));
    List<byte[]> contents = names.stream().map(disk::readFile).toList();
    names.forEach(disk::deleteFile);
    damagedNode.start();
    assertThat(damagedNode.invalidStore).isNotNull();

    damagedNode.invalidStore = null;
    names.forEach(name -> disk.replaceFile(name, contents.get(names.indexOf(name))));
    damagedNode.start();
    intactNode.start();
    cluster.write(0, 0);

    assertThat(damagedNode.invalidStore).isNull();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 500, Integer.MAX_VALUE})
  void acceptedTruncationBeforeTheCheckpointKeepsItsWrites(int lostByteCount) {
    IntStream.range(0, WRITE_COUNT).forEach(_ -> cluster.write(0, 100));
    cluster.simulation.runFor(65_000);
    cluster.nodes.forEach(node -> node.machine.kill());
    List<TestNode> voters = List.of(intactNode, damagedNode, laggingNode);
    for (TestNode node : voters) {
      Disk disk = node.machine.getDisk();
      disk.replaceFile(SEGMENT_NAME, readPrefix(disk, lostByteCount));
      node.start();
      assertThat(node.invalidStore).hasMessageContaining("before the checkpoint");
      node.invalidStore = null;
      acceptTruncation(disk);
    }

    for (int bootCount = 1; bootCount <= 2; bootCount++) {
      voters.forEach(TestNode::start);
      assertThat(voters).allSatisfy(node -> assertThat(node.invalidStore).isNull());
      cluster.write(0, 100);
      assertThat(cluster.awaitLeader(0).getStateMachine(0).getCommandCount())
          .isEqualTo(1 + WRITE_COUNT + bootCount);
      voters.forEach(node -> node.machine.crash());
    }
  }

  private void createCluster(int clusterVersion) {
    cluster =
        TestCluster.createGroups(
            new TestCluster(3, 4, ReplicationOptions.DEFAULT, clusterVersion), 1);
    intactNode = cluster.getNode(1);
    damagedNode = cluster.getNode(2);
    laggingNode = cluster.getNode(3);
  }

  private static void acceptTruncation(Disk disk) {
    disk.deleteFile("replication/peers");
    disk.listStamps("replication/wal-end").forEach(disk::deleteStamp);
    disk.listStamps("replication/stamps").forEach(disk::deleteStamp);
    disk.replaceFile("assume-complete", new byte[0]);
  }

  /** Returns the segment without its padding, and without {@code lostByteCount} bytes before it. */
  private static byte[] readPrefix(Disk disk, int lostByteCount) {
    byte[] content = disk.readFile(SEGMENT_NAME);
    int length = content.length;
    while (content[length - 1] == 0) {
      length--;
    }
    return Arrays.copyOf(content, Math.max(0, length - lostByteCount));
  }

  private void assertNoWriteIsLost(Consumer<Disk> diskFault) {
    cluster.simulation.runFor(1_500);
    laggingNode.machine.kill();
    for (int i = 0; i < WRITE_COUNT; i++) {
      cluster.write(0, 100);
    }
    intactNode.machine.kill();
    damagedNode.machine.kill();
    diskFault.accept(damagedNode.machine.getDisk());

    damagedNode.start();
    laggingNode.start();
    if (cluster.simulation.tryRunUntil(() -> cluster.findLeader(0) != null, 5_000)) {
      assertLeaderHasAllWrites();
    }

    intactNode.start();
    assertLeaderHasAllWrites();
    cluster.awaitConvergence();
  }

  private void assertLeaderHasAllWrites() {
    assertThat(cluster.awaitLeader(0).getStateMachine(0).getCommandCount())
        .isEqualTo(1 + WRITE_COUNT);
  }
}
