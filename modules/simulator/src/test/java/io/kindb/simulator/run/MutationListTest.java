package io.kindb.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class MutationListTest {
  @Test
  void everyMutationAppliesToTheSources() throws IOException, InterruptedException {
    Process script =
        new ProcessBuilder("../../scripts/test-mutations", "--check")
            .redirectErrorStream(true)
            .start();
    String output = new String(script.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(script.waitFor()).as(output).isZero();
  }
}
