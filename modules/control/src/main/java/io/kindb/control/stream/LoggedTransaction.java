package io.kindb.control.stream;

import io.kindb.partition.protocol.CommittedChange;
import java.util.List;

/**
 * The changes of one transaction, or of one batch of cascade steps, in all partitions.
 *
 * <p>Its LSNs start at its timestamp, or after those of its predecessor, and leave room for a
 * Begin, a Truncate and two messages for each row and event. So they depend only on the log (L5).
 */
public record LoggedTransaction(
    long timestamp, long beginLsn, long commitLsn, List<CommittedChange> changes) {
  static LoggedTransaction create(List<CommittedChange> changes, long previousLsn) {
    long timestamp = changes.getFirst().timestamp();
    long beginLsn = Math.max(timestamp, previousLsn + 1);
    long rowCount = 0;
    for (CommittedChange change : changes) {
      rowCount += change.rows().size() + change.events().size();
    }
    return new LoggedTransaction(timestamp, beginLsn, beginLsn + 2 * rowCount + 2, changes);
  }

  public long getEndLsn() {
    return commitLsn + 1;
  }
}
