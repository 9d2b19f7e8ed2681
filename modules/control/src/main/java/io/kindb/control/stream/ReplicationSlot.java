package io.kindb.control.stream;

import io.kindb.kvclient.read.PinnedSnapshot;
import io.kindb.runtime.Tag;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's durable position in the stream.
 *
 * @param holderId identifies the slot, and its holds on the change logs
 * @param delaysDeletes whether the stream keeps foreign keys valid (L6), or has plain commit order
 * @param position where decoding resumes; its LSN is at most {@code confirmedLsn}
 * @param confirmedLsn the transactions that have committed below it are not sent again
 * @param owner the session that has last acquired the slot and not released it, or null
 * @param snapshot the one that its creation has exported, or null
 */
public record ReplicationSlot(
    String name,
    long holderId,
    int databaseId,
    boolean isTemporary,
    boolean delaysDeletes,
    State state,
    StreamPosition position,
    long confirmedLsn,
    @Nullable Owner owner,
    @Nullable PinnedSnapshot snapshot) {
  public static final String PLUGIN_NAME = "pgoutput";

  /** As PostgreSQL 14 and later name the slot of a table synchronization worker. */
  private static final Pattern TABLE_COPY_NAME = Pattern.compile("pg_\\d+_sync_\\d+_\\d+");

  /** A slot only moves to a later state. */
  public enum State {
    @Tag(0)
    CREATING,
    @Tag(1)
    READY,
    /** A log has exceeded its size limit, and released the slot's hold. */
    @Tag(2)
    LOST,
    /** The slot is gone for its users, but its holds may remain. */
    @Tag(3)
    DROPPING
  }

  /** A session. Its process id alone may be reused. */
  public record Owner(int processId, long sessionStartMicros) {}

  /** Returns whether a subscriber reads it only until one table has reached its main slot. */
  boolean isTableCopy() {
    return TABLE_COPY_NAME.matcher(name).matches();
  }

  ReplicationSlot withState(State newState) {
    return new ReplicationSlot(
        name,
        holderId,
        databaseId,
        isTemporary,
        delaysDeletes,
        newState,
        position,
        confirmedLsn,
        owner,
        snapshot);
  }

  ReplicationSlot withOwner(@Nullable Owner newOwner) {
    return new ReplicationSlot(
        name,
        holderId,
        databaseId,
        isTemporary,
        delaysDeletes,
        state,
        position,
        confirmedLsn,
        newOwner,
        snapshot);
  }

  ReplicationSlot withPosition(
      StreamPosition newPosition, long newConfirmedLsn, @Nullable PinnedSnapshot newSnapshot) {
    return new ReplicationSlot(
        name,
        holderId,
        databaseId,
        isTemporary,
        delaysDeletes,
        state,
        newPosition,
        newConfirmedLsn,
        owner,
        newSnapshot);
  }
}
