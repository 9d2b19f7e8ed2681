/** Generates the workload, executes it through JDBC and records every exchange. */
package io.kindb.bench.history.client;
