package io.kindb.transaction;

import io.kindb.partition.protocol.Condition;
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

  /** Declares that a commit with these conditions may still take effect. */
  default void recordUnknownCommit() {}

  /** Fails if a lock is lost, and otherwise renews the conditions. */
  Promise<Unit> confirmLocks();
}
