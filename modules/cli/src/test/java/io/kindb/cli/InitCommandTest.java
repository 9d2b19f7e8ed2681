package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.cli.client.AdminClient;
import io.kindb.testing.TestPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class InitCommandTest {
  @TempDir Path directory;

  @Test
  void waitsLongerThanOtherCommandsForANodeToStart() throws Exception {
    int port = TestPorts.findFreePorts();
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<TestCluster.Result> result =
          executor.submit(
              () ->
                  TestCluster.runCommand(
                      "init", "--host=127.0.0.1:" + port, "--replicas=1", "--partitions=4"));
      Thread.sleep(AdminClient.DEFAULT_CONNECT_TIMEOUT.plusSeconds(1));

      try (var _ = TestNode.start(directory, port, Map.of(), List.of())) {
        assertThat(result.get().output()).contains("Initialized a cluster of 1 nodes");
      }
    }
  }
}
