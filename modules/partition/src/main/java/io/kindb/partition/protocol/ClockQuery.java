package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;

/**
 * Exchanges clocks with a node. Any event loop answers.
 *
 * @param timestamp the sender's clock, which the answer exceeds
 */
@Since(6)
public record ClockQuery(long timestamp) {
  public static final Service<ClockQuery, Answer> SERVICE =
      new Service<>(24, RecordCodec.create(ClockQuery.class), RecordCodec.create(Answer.class));

  /** {@code restartTimestamp} is that of the node's clock. */
  @Since(6)
  public record Answer(long timestamp, long restartTimestamp) {}
}
