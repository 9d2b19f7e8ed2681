package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
  @Test
  @Timeout(600)
  void smallDemoPassesAndLeavesNoProcess() {
    long initialChildCount = ProcessHandle.current().children().count();

    TestCluster.Result result =
        TestCluster.runCommand(
            "demo",
            "--port",
            TestCluster.findFreePorts(),
            "--rows",
            5000,
            "--descendants",
            20_000,
            "--rate",
            200);

    assertThat(result.exitStatus()).as(result.output()).isZero();
    assertThat(result.output()).contains("SIGKILL", "PASS  20,000 descendants deleted");
    assertThat(ProcessHandle.current().children().count()).isEqualTo(initialChildCount);
  }
}
