package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunQueueMeterTest {
  @TempDir Path taskDirectory;

  private final RunQueueMeter meter = new RunQueueMeter(0);

  @Test
  void countsTheWaitsOfEachPeriodWhileThreadsStartAndEnd() throws IOException {
    sampleThread(1, 800);
    sampleThread(2, 700);
    assertThat(meter.finishPeriod(1_000)).isEqualTo(1.5);

    sampleThread(2, 1_100);
    sampleThread(3, 100);
    assertThat(meter.finishPeriod(3_000)).isEqualTo(0.25);
  }

  private void sampleThread(int threadId, long waitNanos) throws IOException {
    Path thread = Files.createDirectories(taskDirectory.resolve(String.valueOf(threadId)));
    Files.writeString(thread.resolve("schedstat"), "123456 %d 42\n".formatted(waitNanos));
    meter.sampleThread(thread);
  }
}
