package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import io.kindb.sql.routine.StatementHost;
import org.jspecify.annotations.Nullable;

/** The part of a {@link StatementHost} that functions and DO blocks have in common. */
abstract class RoutineHost implements StatementHost {
  final SessionRoutines session;
  private long heldBytes;
  private @Nullable MemoryAccount memory;

  RoutineHost(SessionRoutines session) {
    this.session = session;
  }

  @Override
  public final void reserveMemory(long byteCount) {
    heldBytes += byteCount;
    if (memory == null && heldBytes > MemoryReservation.UNRESERVED_BYTES) {
      memory = session.state.getAccount().openAccount(MemoryUse.SORTS);
    }
    if (memory != null && byteCount > 0) {
      MemoryRefusals.addOrRefuse(memory, Math.max(0, heldBytes - memory.getSizeBytes()));
    } else if (memory != null) {
      memory.forceResize(Math.clamp(heldBytes, 0, memory.getSizeBytes()));
    }
  }

  @Override
  public final void hideRowValues(SqlException error) {
    session.state.hideRowValues(error);
  }

  final void close() {
    if (memory != null) {
      memory.close();
    }
  }
}
