package io.kindb.bench.interleaving;

/** The rules under which a difference reflects timing inside PostgreSQL, not a defect. */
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
  EARLY_DEADLOCK
}
