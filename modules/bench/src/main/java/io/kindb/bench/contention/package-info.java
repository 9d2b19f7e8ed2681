/**
 * Runs the transactions with which applications use row locks as mutexes, without a retry loop. Any
 * error is a failure, and each {@link io.kindb.bench.contention.Workload} checks its own invariant.
 */
package io.kindb.bench.contention;
