/**
 * Interleaves the statements of two to four sessions on a <em>subject</em> and on a
 * <em>reference</em> PostgreSQL, and compares who waits, the responses and the final rows.
 *
 * <p>Both systems run each step together. The step ends when every session has responded or waits
 * for a lock, which {@code pg_blocking_pids} tells without a timeout. Where PostgreSQL leaves an
 * outcome unspecified, one of three things applies:
 *
 * <ul>
 *   <li>The subject chooses the victim of a deadlock, among the sessions of the reference's cycle.
 *   <li>A statement that takes several locks in no defined order waits only alone, and the other
 *       sessions then only release locks.
 *   <li>An experiment on the reference reproduces the subject's whole trace, under a rule of {@link
 *       io.kindb.bench.interleaving.WaitExplanation}.
 * </ul>
 */
package io.kindb.bench.interleaving;
