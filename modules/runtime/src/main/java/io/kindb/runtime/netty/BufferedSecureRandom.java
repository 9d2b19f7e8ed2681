package io.kindb.runtime.netty;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/**
 * The cryptographic generator of one event loop. Clients see its results, as UUIDs, and must not be
 * able to derive any others. The buffer makes a value cheap enough for every row.
 */
final class BufferedSecureRandom implements RandomGenerator {
  private static final int BUFFER_BYTES = 4096;

  private final SecureRandom source = new SecureRandom();
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).position(BUFFER_BYTES);

  @Override
  public long nextLong() {
    if (!buffer.hasRemaining()) {
      source.nextBytes(buffer.clear().array());
    }
    return buffer.getLong();
  }
}
