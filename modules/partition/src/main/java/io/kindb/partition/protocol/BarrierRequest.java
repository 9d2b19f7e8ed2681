package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import org.jspecify.annotations.Nullable;

/**
 * Asks any node for the timestamp of a global snapshot, from a barrier that it opens after this
 * request has arrived (I6).
 *
 * @param isNotice whether the sender runs the barrier itself, and only wants to learn of contention
 * @param tables those that the snapshot may read
 */
@Since(5)
public record BarrierRequest(
    FenceTag tag, int partitionCount, boolean isNotice, @Since(7) @Nullable TableScope tables) {
  public static final Service<BarrierRequest, Answer> SERVICE =
      new Service<>(35, RecordCodec.create(BarrierRequest.class), RecordCodec.create(Answer.class));

  /** How the barrier has ended. */
  public enum Result {
    @Tag(1)
    CLOSED,
    @Tag(2)
    SENDER_BEHIND,
    @Tag(3)
    PARTITION_BEHIND,
    /** The sender learns the cause from a barrier of its own. */
    @Tag(4)
    FAILED
  }

  /**
   * The outcome of a request. That of a notice is {@link Result#FAILED}.
   *
   * @param timestamp 0 unless the result is {@link Result#CLOSED}
   * @param isContended whether several nodes have recently needed barriers at the same time
   */
  @Since(5)
  public record Answer(Result result, long timestamp, boolean isContended) {}
}
