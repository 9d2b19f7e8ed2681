package io.kindb.bench.schema;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/** The text column, which brings a row to about 100 bytes and changes with each revision. */
final class RowBodies {
  private static final int BODY_LENGTH = 64;
  private static final int BODY_COUNT = 4096;
  private static final String[] BODIES = generateBodies();

  private RowBodies() {}

  static String getBody(long databaseId, int revision) {
    long hash = HashCommon.murmurHash3(databaseId);
    return BODIES[(int) (hash + revision) & (BODY_COUNT - 1)];
  }

  private static String[] generateBodies() {
    var random = new SplittableRandom(0);
    var bodies = new String[BODY_COUNT];
    for (int index = 0; index < BODY_COUNT; index++) {
      var body = new StringBuilder();
      random.ints(BODY_LENGTH, 'a', 'z' + 1).forEach(body::appendCodePoint);
      bodies[index] = body.toString();
    }
    return bodies;
  }
}
