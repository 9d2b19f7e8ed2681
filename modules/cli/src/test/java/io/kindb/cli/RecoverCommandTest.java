package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code kindb status} and {@code kindb recover}, while the metadata group waits too. */
@Timeout(300)
class RecoverCommandTest {
  private static final Pattern RECORD_PATTERN = Pattern.compile("the restart record is (.*)");

  @TempDir private Path directory;

  @Test
  void clusterServesAfterAPowerLossFromWhichOneNodeNeverReturns() throws Exception {
    var cluster = new TestCluster(directory);
    try {
      cluster.start();
      cluster.execute("CREATE TABLE items (id int PRIMARY KEY)");
      cluster.execute("INSERT INTO items SELECT generate_series(1, 100)");
      String command =
          "recover --host %s --lost-node %d"
              .formatted(cluster.getAddress(0), cluster.getNode(2).findNodeId().orElseThrow());
      Object[] arguments = command.split(" ");
      TestCluster.Result refusal = TestCluster.runCommand(arguments);
      assertThat(refusal.output()).contains("no partition with a majority waits for node");
      assertThat(refusal.exitStatus()).isOne();

      for (int index = 0; index < 3; index++) {
        cutPower(cluster, index);
      }
      cluster.runClusterCommand("start-node", "--node", 0);
      cluster.runClusterCommand("start-node", "--node", 1);
      assertThat(TestCluster.runCommand("status", "--host", cluster.getAddress(0)).output())
          .contains("run: kindb " + command, "reaches no metadata leader");
      TestCluster.Result result = TestCluster.runCommand(arguments);

      assertThat(result.exitStatus()).as(result.output()).isZero();
      assertThat(cluster.queryNumbers(1, "SELECT count(*) FROM items")).containsExactly(100L);
      cluster.runClusterCommand("start-node", "--node", 2);
      cluster.assertClean();
    } finally {
      cluster.stop();
    }
  }

  private void cutPower(TestCluster cluster, int index) throws Exception {
    cluster.getNode(index).kill();
    Matcher matcher =
        RECORD_PATTERN.matcher(Files.readString(directory.resolve("node" + index + ".log")));
    if (matcher.find()) {
      Files.delete(Path.of(matcher.group(1)));
    }
  }
}
