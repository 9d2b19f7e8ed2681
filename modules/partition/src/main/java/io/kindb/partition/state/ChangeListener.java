package io.kindb.partition.state;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Observes every change of a row, in the order of one replica's log. A restart repeats the changes
 * after the last checkpoint, and a snapshot skips those that it contains.
 */
public interface ChangeListener {
  ChangeListener NONE = (_, _, _, _) -> {};

  /**
   * Reports changes that reads see from {@code timestamp} on.
   *
   * @param transactionId the transaction, or the delete that has caused the steps. It is null for a
   *     sequence's counter, and for steps before cluster version 5
   */
  void onChange(
      long timestamp,
      @Nullable TransactionId transactionId,
      List<Write> writes,
      List<Effect.KeySpan> removedRanges);
}
