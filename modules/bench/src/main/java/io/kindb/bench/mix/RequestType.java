package io.kindb.bench.mix;

import java.util.Collections;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The request types and their weights: reads, inserts, updates and deletes are 69:12:15:4. */
public enum RequestType {
  READ_BY_KEY(4140),
  LIST_CHILDREN(2760),
  INSERT(1200),
  UPDATE(1200),
  REASSIGN_TASK(225),
  MOVE_TASK(75),
  /** Deletes a comment or an attachment. */
  DELETE_LEAF(288),
  DELETE_TASK(88),
  DELETE_PROJECT(6),
  DELETE_WORKSPACE(2),
  DELETE_USER(8),
  /** Deletes a row with a RESTRICT reference at or below it, which must be refused. */
  DELETE_REFUSED(4),
  /** Deletes the referencing row of a RESTRICT edge. */
  DELETE_RESTRICTING(4);

  private static final RequestType[] TYPES_BY_WEIGHT =
      Stream.of(values())
          .flatMap(type -> Collections.nCopies(type.weight, type).stream())
          .toArray(RequestType[]::new);

  private final int weight;

  RequestType(int weight) {
    this.weight = weight;
  }

  static RequestType chooseType(RandomGenerator random) {
    return TYPES_BY_WEIGHT[random.nextInt(TYPES_BY_WEIGHT.length)];
  }

  boolean isDelete() {
    return compareTo(DELETE_LEAF) >= 0;
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
