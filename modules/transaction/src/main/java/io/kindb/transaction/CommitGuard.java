package io.kindb.transaction;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/** Locks outside a transaction that must still be held when it commits. */
public interface CommitGuard {
  CommitGuard NONE =
      new CommitGuard() {
        @Override
        public List<Condition> listConditions() {
          return List.of();
        }

        @Override
        public Promise<Unit> confirmLocks() {
          return Promise.done();
        }
      };

  /** Returns conditions on distinct keys, which fail if a lock may have been lost. */
  List<Condition> listConditions();

  /** Returns writes to the keys of those conditions, which commit with the transaction's own. */
  default List<Write> listWrites() {
    return List.of();
  }

  /** Declares that a commit or schema change under these locks may still take effect. */
  default void recordUnknownCommit() {}

  /** Yields the result of {@code schemaChange}, after recording it if it is SQLSTATE 40003. */
  default Promise<Unit> trackOutcome(Promise<Unit> schemaChange) {
    return schemaChange.recover(
        failure -> {
          if (failure instanceof SqlException error
              && error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            recordUnknownCommit();
          }
          return Promise.failed(failure);
        });
  }

  /** Fails if a lock is lost, and otherwise renews the conditions. */
  Promise<Unit> confirmLocks();
}
