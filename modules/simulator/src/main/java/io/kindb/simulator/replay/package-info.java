/**
 * Records the transactions that commit, and replays their row writes in timestamp order on a model
 * whose cascades are atomic. It covers any schema, but takes each transaction's writes as given;
 * {@link io.kindb.simulator.model} checks those against the statements.
 *
 * <p>The tables must have the columns of {@link io.kindb.simulator.replay.ReplayedRow#COLUMNS}.
 * Other tables are ignored.
 */
package io.kindb.simulator.replay;
