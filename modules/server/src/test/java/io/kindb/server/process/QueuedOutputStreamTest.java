package io.kindb.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueuedOutputStreamTest {
  @Test
  void writerNeverWaitsForAStalledTarget() {
    var resumed = new CompletableFuture<Boolean>();
    var written =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] source, int offset, int length) {
            resumed.join();
            super.write(source, offset, length);
          }
        };
    var stream = new QueuedOutputStream(new PrintStream(written, false, UTF_8));
    var log = new PrintStream(stream, true, UTF_8);

    log.print("first");
    log.writeBytes(new byte[QueuedOutputStream.MAX_QUEUED_BYTES]);
    log.print("dropped");
    resumed.complete(true);
    stream.drain();
    log.print("last");
    stream.drain();

    assertThat(written.toString(UTF_8).replace("\0", "").lines())
        .containsExactly("first", "[7 bytes of the log were dropped]", "last");
  }
}
