package io.kindb.partition.leader.commit;

import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;

/** The result of one evaluation of a prepare that holds its locks. */
sealed interface Evaluation {
  /** The mutation is complete, and the vote is yes. */
  record Accepted() implements Evaluation {}

  /** The vote is no. {@code conditionIndex} is -1 unless a condition is the cause. */
  record Refused(AbortReason reason, int conditionIndex) implements Evaluation {
    Refused(AbortReason reason) {
      this(reason, -1);
    }
  }

  /** The evaluation is to be repeated after {@link PendingMutation#loadMisses}. */
  record NeedsDiskRead() implements Evaluation {}

  /** The evaluation is to be repeated after {@link PendingMutation#awaitMemory}. */
  record NeedsMemory() implements Evaluation {}

  /** The evaluation continues with what it has read, after {@code resumption}. */
  record Unfinished(Promise<Unit> resumption) implements Evaluation {}

  static Evaluation awaitNextTurn(EventLoop loop) {
    return new Unfinished(Slices.awaitNextIteration(loop));
  }
}
