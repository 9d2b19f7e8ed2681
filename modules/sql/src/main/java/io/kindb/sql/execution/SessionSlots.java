package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;

/** One session's access to replication slots. */
public interface SessionSlots {
  /** Creates a slot without a snapshot, and yields its first LSN. */
  Promise<Long> createSlot(
      String name, String plugin, boolean isTemporary, Cancellation cancellation);

  Promise<Unit> dropSlot(String name);

  Promise<Long> readCurrentLsn();
}
