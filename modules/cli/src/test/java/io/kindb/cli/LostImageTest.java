package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.cli.cluster.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A store whose copy of the cluster image is corrupt asks for admission again. */
@Timeout(300)
class LostImageTest {
  @Test
  void removedNodeDoesNotOpenItsReplicasUnderANewId(@TempDir Path directory) throws Exception {
    var cluster = new TestCluster(directory);
    try {
      cluster.start();
      cluster.runClusterCommand("add-node");
      LocalNode removed = cluster.getNode(2);
      int nodeId = removed.findNodeId().orElseThrow();
      removed.kill();
      TestCluster.Result result =
          TestCluster.runCommand("decommission", "--host", cluster.getAddress(0), "--node", nodeId);
      assertThat(result.exitStatus()).as(result.output()).isZero();
      Files.write(removed.getDataDirectory().resolve("control/image"), new byte[100]);

      cluster.runClusterCommand("start-node", "--node", 2);

      assertThat(removed.getDataDirectory()).isDirectoryContaining("glob:**/discarded-*");
    } finally {
      cluster.stop();
    }
  }
}
