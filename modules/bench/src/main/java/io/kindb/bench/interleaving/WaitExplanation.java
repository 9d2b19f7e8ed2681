package io.kindb.bench.interleaving;

/** The rules under which a difference is unspecified or documented, not a defect. */
public enum WaitExplanation {
  /**
   * A step lets several waiters continue, and they race. PostgreSQL gives exactly the subject's
   * trace when the same steps are run again.
   */
  WAKEUP_RACE,

  /**
   * PostgreSQL gives exactly the subject's trace when the waiters of such a race are restarted one
   * after another. They keep their order of arrival while the case has had only locking reads, one
   * in each transaction block, since PostgreSQL serves those in order.
   */
  WAKEUP_ORDER,

  /**
   * The subject gives 40P01 to a session that waits for several holders. PostgreSQL waits for one
   * holder at a time, and has that session in a cycle once the idle holders have rolled back.
   */
  EARLY_DEADLOCK,

  /**
   * The subject's autocommit statement holds no lock while it waits, and then starts again.
   * PostgreSQL gives exactly the subject's trace when that statement is restarted.
   */
  AUTOCOMMIT_RESTART,

  /**
   * The subject identifies a row by its key, and PostgreSQL by its chain of versions. PostgreSQL
   * gives exactly the subject's trace when the waiters restart after the commit of a DELETE or of a
   * key change.
   */
  ROW_IDENTITY,

  /**
   * The subject does not wait in an autocommit write that violates a constraint or changes no row.
   * PostgreSQL gives the same response once the other sessions have rolled back.
   */
  AUTOCOMMIT_WITHOUT_EFFECT,

  /**
   * The subject waits for a lock before it checks a key that makes PostgreSQL fail or skip the
   * write at once. It gives the same response once the other sessions have rolled back. A COMMIT
   * with the deferred checks of several writes may also differ the other way round.
   */
  ORDER_OF_CHECKS,

  /**
   * Under REPEATABLE READ, PostgreSQL's constraint check gives 40001 at a row that has changed. The
   * subject reports a violation, or passes a deferred check, as PostgreSQL does in READ COMMITTED.
   */
  CHECK_OF_NEWEST_ROWS
}
