/**
 * Runs statements. A statement is a loop of attempts ({@code StatementRun}). Each attempt runs the
 * statement's body ({@code StatementAttempt}), which reads, locks and leaves a {@code WriteSet}. A
 * {@code WriteAttempt} then buffers, checks and, if the transaction ends, commits that. An attempt
 * that is known to have changed nothing is repeated as {@code AttemptMode} decides.
 */
package io.kindb.transaction.execution;
