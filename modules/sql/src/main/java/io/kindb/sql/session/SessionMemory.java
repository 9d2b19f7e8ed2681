package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryUse;
import java.util.List;
import java.util.stream.Stream;

/** The memory of one session's prepared statements, settings and savepoints. */
final class SessionMemory {
  /** What a session holds apart from its named statements. */
  enum Part {
    UNNAMED_STATEMENT(MemoryUse.SYNTAX_TREES),
    SETTINGS(MemoryUse.SESSIONS),
    SAVEPOINTS(MemoryUse.SESSIONS);

    private final MemoryUse use;

    Part(MemoryUse use) {
      this.use = use;
    }
  }

  private final MemoryAccount namedStatements;
  private final List<MemoryAccount> accountsByPart;

  SessionMemory(ConnectionAccount connection) {
    namedStatements = connection.openAccount(MemoryUse.SESSIONS);
    accountsByPart =
        Stream.of(Part.values()).map(part -> connection.openAccount(part.use)).toList();
  }

  /** Sets the size of {@code part}. Throws if an increase is refused. */
  void resizePart(Part part, long byteCount) {
    MemoryRefusals.resizeOrRefuse(accountsByPart.get(part.ordinal()), byteCount);
  }

  /** Sets the size of {@code part}, for a change that cannot be refused. */
  void forcePart(Part part, long byteCount) {
    accountsByPart.get(part.ordinal()).forceResize(byteCount);
  }

  /** Counts a new named statement, or throws. */
  void reserveStatementBytes(long extraBytes) {
    MemoryRefusals.addOrRefuse(namedStatements, extraBytes);
  }

  /** Counts a statement that is in memory already or, with a negative size, ends counting it. */
  void forceStatementBytes(long extraBytes) {
    namedStatements.forceResize(namedStatements.getSizeBytes() + extraBytes);
  }

  void close() {
    namedStatements.close();
    accountsByPart.forEach(MemoryAccount::close);
  }
}
