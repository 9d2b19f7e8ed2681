package io.kindb.sql.execution;

import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.sql.spill.SpillDirectory;
import io.kindb.transaction.Database;
import java.util.function.LongSupplier;

/** What all statements of one event loop share. */
public record ExecutionServices(
    EventLoop loop,
    LongSupplier wallClockMicros,
    Database database,
    LongCallQueue longCalls,
    SpillDirectory spillDirectory) {
  public ExecutionServices(
      EventLoop loop, LongSupplier wallClockMicros, Database database, Disk disk) {
    this(loop, wallClockMicros, database, new LongCallQueue(loop), new SpillDirectory(loop, disk));
  }
}
