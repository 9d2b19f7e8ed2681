package io.kindb.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.TestPorts;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoCommandTest {
  @Test
  @Timeout(600)
  void smallDemoPassesAndLeavesNoProcess() {
    long initialChildCount = ProcessHandle.current().children().count();
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    String options = " --rows 5000 --descendants 20000 --rate 200";

    int exitStatus =
        ToolsMain.createCommandLine()
            .setOut(writer)
            .setErr(writer)
            .execute(("demo --port " + TestPorts.findFreePorts() + options).split(" "));

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString()).contains("SIGKILL", "PASS  20,000 descendants deleted");
    assertThat(ProcessHandle.current().children().count()).isEqualTo(initialChildCount);
  }
}
