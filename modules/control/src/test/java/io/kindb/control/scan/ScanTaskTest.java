package io.kindb.control.scan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanTaskTest {
  @Test
  void bufferSizeConvergesOnTasksOfFourSeconds() {
    int bytesPerMilli = 1_024;
    int bufferBytes = ScanTask.MIN_BUFFER_BYTES;
    for (int count = 0; count < 5; count++) {
      bufferBytes = ScanTask.computeNextBufferBytes(bufferBytes, bufferBytes / bytesPerMilli);
    }
    assertThat(bufferBytes).isEqualTo(4_000 * bytesPerMilli);
  }

  @Test
  void bufferSizeStaysWithinItsBounds() {
    assertThat(ScanTask.computeNextBufferBytes(ScanTask.MAX_BUFFER_BYTES, 0))
        .isEqualTo(ScanTask.MAX_BUFFER_BYTES);
    assertThat(ScanTask.computeNextBufferBytes(ScanTask.MIN_BUFFER_BYTES, 60_000))
        .isEqualTo(ScanTask.MIN_BUFFER_BYTES);
  }
}
