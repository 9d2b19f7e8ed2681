package io.kindb.simulator.sql;

/** An empty database that a {@link SqlScript} runs on. */
interface ScriptTarget {
  /** Runs {@code sql} on the named connection. {@code copyData} is the input of COPY FROM STDIN. */
  Outcome execute(String connectionName, String sql, String copyData);
}
