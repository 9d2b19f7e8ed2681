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
   * PostgreSQL has a cycle only because a session queues behind another waiter, which it can
   * overtake in the subject. It gives exactly the subject's trace when earlier waiters are
   * restarted.
   */
  QUEUE_DEADLOCK,

  /**
   * PostgreSQL delays or refuses a shared lock only because another session waits for the row. It
   * gives exactly the subject's trace when that waiter is restarted after the request.
   */
  QUEUED_SHARED_LOCK,

  /**
   * A commit wakes two waiters. The subject serves them in order, and PostgreSQL lets the later one
   * overtake. Either that one gets no row on both systems, or PostgreSQL gives exactly the
   * subject's trace without the key-share locks, which block neither waiter.
   */
  OVERTAKING_WAITER,

  /**
   * PostgreSQL waits in FOR KEY SHARE despite NOWAIT or SKIP LOCKED. It gives exactly the subject's
   * trace with FOR SHARE, which obeys them. Under REPEATABLE READ, where that fails on an updated
   * row, the statement may get a new snapshot.
   */
  IGNORED_WAIT_POLICY,

  /**
   * Under REPEATABLE READ, the subject gives 40001 for a changed row whoever holds it. PostgreSQL
   * applies NOWAIT or SKIP LOCKED if the snapshot's version has a holder, and gives 40001 for the
   * same statement once the other sessions have rolled back.
   */
  LOCKED_OLD_VERSION,

  /**
   * The subject's autocommit statement holds no lock while it waits, and then starts again.
   * PostgreSQL gives exactly the subject's trace when that statement is restarted.
   */
  AUTOCOMMIT_RESTART,

  /**
   * The subject identifies a row by its key, and PostgreSQL by its chain of versions. PostgreSQL
   * gives exactly the subject's trace when the waiters restart after the commit of a key change.
   */
  ROW_IDENTITY,

  /**
   * Under REPEATABLE READ, PostgreSQL's action gives 40001 for a deleted child only if it has
   * waited for it. It gives exactly the subject's trace when the statement restarts after that
   * commit, at the same snapshot.
   */
  DELETED_CHILD,

  /**
   * PostgreSQL gives 23503 to a reference that has waited for a parent which was deleted and
   * inserted again. It gives exactly the subject's trace when the statement restarts after that
   * commit.
   */
  REPLACED_PARENT,

  /**
   * The subject does not wait in an autocommit write that violates a constraint or changes no row.
   * PostgreSQL gives the same response once the other sessions have rolled back.
   */
  AUTOCOMMIT_WITHOUT_EFFECT,

  /**
   * A statement that fails or is skipped in any case does so before a wait on one system, and after
   * it on the other. The system that waits gives the same response once the other sessions have
   * rolled back; PostgreSQL must also give it once they have committed. If the subject's wait
   * closes a cycle, the statement fails with 40P01 instead, and with 40001 if it meets a row that
   * is newer than its snapshot.
   */
  ORDER_OF_CHECKS,

  /**
   * Under REPEATABLE READ, PostgreSQL's constraint check gives 40001 at a row that has changed. The
   * subject's check fails or passes as PostgreSQL's does in READ COMMITTED. A new reference may
   * pass only if no concurrent transaction has deleted a parent or changed a parent's key.
   */
  CHECK_OF_NEWEST_ROWS
}
