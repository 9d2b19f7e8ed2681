package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.cli.cluster.ClusterDefinition;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.server.process.ResourceBudget;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterStartTest {
  /**
   * The pid file identifies no process during an exec, when the process has no arguments. A pid
   * file that stays empty extends that state to the whole start.
   */
  @Test
  void startsANodeThatItsPidFileDoesNotIdentify(@TempDir Path directory) throws Exception {
    Files.createSymbolicLink(directory.resolve("node0.pid"), Path.of("/dev/null"));
    var cluster = new TestCluster(directory);
    List<ProcessHandle> initialChildren = ProcessHandle.current().children().toList();
    try {
      LocalCluster.start(
          directory,
          ClusterDefinition.create(1, 1, cluster.getAddress(0).port())
              .withBudget(new ResourceBudget(512L << 20, 1)));

      assertThat(cluster.queryNumbers(0, "SELECT count(*) FROM kindb.nodes")).containsExactly(1L);
    } finally {
      for (ProcessHandle child : ProcessHandle.current().children().toList()) {
        if (!initialChildren.contains(child)) {
          child.destroyForcibly();
          child.onExit().join();
        }
      }
    }
  }
}
