package io.kindb.kvclient;

import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import org.jspecify.annotations.Nullable;

/** The result of one commit attempt (I5). */
public sealed interface CommitOutcome {
  /** {@code mayCascade} is false if no deleted row has children to wait for. */
  record Committed(long timestamp, boolean mayCascade) implements CommitOutcome {}

  /** The attempt can never commit. {@code condition} is the one that failed, if one did. */
  record Aborted(AbortReason reason, @Nullable Condition condition) implements CommitOutcome {}

  /** The attempt may have committed, or may still commit. */
  record Unknown() implements CommitOutcome {}
}
