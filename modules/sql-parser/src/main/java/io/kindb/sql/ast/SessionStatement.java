package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes or shows the state of its session or transaction. */
public sealed interface SessionStatement extends Statement {
  /** The isolation levels of the SQL standard. */
  enum IsolationLevel {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }

  /** Transaction modes; a component is null if the statement does not set it. */
  record TransactionModes(@Nullable IsolationLevel isolationLevel, @Nullable Boolean readOnly) {}

  /** BEGIN or START TRANSACTION, as {@code commandTag} says. */
  record Begin(String commandTag, TransactionModes modes) implements SessionStatement {}

  /** COMMIT or END. */
  record Commit() implements SessionStatement {}

  /** ROLLBACK or ABORT. */
  record Rollback() implements SessionStatement {}

  record Savepoint(String name) implements SessionStatement {}

  record ReleaseSavepoint(String name) implements SessionStatement {}

  record RollbackToSavepoint(String name) implements SessionStatement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS AS TRANSACTION if {@code sessionDefault}. */
  record SetTransaction(TransactionModes modes, boolean sessionDefault)
      implements SessionStatement {}

  /**
   * {@code SET [LOCAL] name = values}. TIME ZONE, SCHEMA, NAMES, ROLE and SESSION AUTHORIZATION are
   * the parameters {@code timezone}, {@code search_path}, {@code client_encoding}, {@code role} and
   * {@code session_authorization}, here and in RESET and SHOW.
   *
   * @param name in lower case
   * @param values empty for DEFAULT
   */
  record SetParameter(String name, List<String> values, boolean local)
      implements SessionStatement {}

  /** RESET; {@code name} is null for ALL. */
  record ResetParameter(@Nullable String name) implements SessionStatement {}

  /** SHOW; {@code name} is null for ALL. */
  record ShowParameter(@Nullable String name) implements SessionStatement {}

  /** SET CONSTRAINTS; {@code names} is empty for ALL. */
  record SetConstraints(List<String> names, boolean deferred) implements SessionStatement {}

  record Discard(Target target) implements SessionStatement {
    /** The keyword after DISCARD. */
    public enum Target {
      ALL,
      PLANS,
      SEQUENCES,
      TEMP
    }
  }

  /**
   * FETCH, or MOVE if it returns no rows. With {@link Direction#FORWARD}, {@code count} is a number
   * of rows; otherwise it selects one row.
   */
  record Fetch(String cursorName, boolean returnsRows, Direction direction, long count)
      implements SessionStatement {
    /** BACKWARD is FORWARD with a negative count. */
    public enum Direction {
      FORWARD,
      RELATIVE,
      ABSOLUTE
    }
  }

  /** CLOSE; {@code name} is null for ALL. */
  record CloseCursor(@Nullable String name) implements SessionStatement {}

  /** DEALLOCATE; {@code name} is null for ALL. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  /** {@code SET TRANSACTION SNAPSHOT name}. */
  record SetSnapshot(String name) implements SessionStatement {}

  /** DO, with its PL/pgSQL code. */
  record Do(String body) implements SessionStatement {}

  /** {@code UNLISTEN}. No session listens, so it has no effect. */
  record Unlisten() implements SessionStatement {}
}
