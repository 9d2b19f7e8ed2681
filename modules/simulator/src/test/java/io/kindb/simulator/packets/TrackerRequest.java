package io.kindb.simulator.packets;

/** The request types of {@code kindb bench mix}, with their weights in it. */
enum TrackerRequest {
  READ_BY_KEY(4140),
  LIST_CHILDREN(2760),
  INSERT(1200),
  UPDATE(1200),
  REASSIGN_TASK(225),
  MOVE_TASK(75),
  DELETE_LEAF(296),
  DELETE_TASK(88),
  DELETE_PROJECT(6),
  DELETE_WORKSPACE(2),
  DELETE_USER(8),
  /** Not part of the mix. */
  REPEATABLE_READ(0);

  static final int TOTAL_WEIGHT = 10_000;

  private final int weight;

  TrackerRequest(int weight) {
    this.weight = weight;
  }

  /** Returns the type whose interval contains {@code position}, which is below the total weight. */
  static TrackerRequest findByPosition(int position) {
    int remainingWeight = position;
    for (TrackerRequest type : values()) {
      remainingWeight -= type.weight;
      if (remainingWeight < 0) {
        return type;
      }
    }
    throw new IllegalArgumentException("position=%d exceeds the total weight".formatted(position));
  }
}
