/**
 * Runs statements and transactions. A statement is a loop of attempts ({@code StatementRun}); each
 * attempt runs the statement's body ({@code StatementAttempt}) and then buffers, checks and, if the
 * transaction ends, commits its writes ({@code WriteAttempt}). An attempt that is known to have
 * changed nothing is repeated as {@code AttemptMode} decides.
 */
package io.kindb.transaction.execution;
