package io.kindb.bench.contention;

import io.kindb.bench.jdbc.Session;
import java.sql.SQLException;
import java.util.List;

/** One application pattern, with the state that its checks need. Thread-safe. */
interface Workload {
  /** The label of a request that found nothing to do. It does not count as throughput. */
  String NO_WORK = "no work";

  /** Returns the statements that create {@link Tables} and their initial rows. */
  List<String> formatSetup();

  /** Runs one request of {@code client} once, and returns a label for what it did. */
  String runRequest(Client client) throws SQLException;

  /** Compares the rows with the acknowledged requests. It is called only if none has failed. */
  void checkFinalRows(Session session) throws SQLException;
}
