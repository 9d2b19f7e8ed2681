package io.kindb.simulator.cluster;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.Session;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's session on one process. It runs one query at a time, and ends with the process. */
public final class SimulatedConnection {
  private static final Logger LOGGER = LoggerFactory.getLogger(SimulatedConnection.class);

  private static final Map<String, String> STARTUP_PARAMETERS =
      new TreeMap<>(Map.of("user", "kindb", "database", "kindb"));

  private final Simulation simulation;
  private final @Nullable RunningNode node;
  private final int loopIndex;
  private final int connectionId;
  private final ResultCollector collector = new ResultCollector();
  private @Nullable Session session;

  /** {@code node} is null if the connection was refused. */
  SimulatedConnection(
      Simulation simulation, @Nullable RunningNode node, int loopIndex, int connectionId) {
    this.connectionId = connectionId;
    this.simulation = simulation;
    this.node = node;
    this.loopIndex = loopIndex;
  }

  public boolean isOpen() {
    return node != null && node.process.isRunning();
  }

  /** Sends a simple query. The promise never fails, and completes outside every node. */
  public Promise<SqlResult> execute(String sql) {
    var result = new Promise<SqlResult>();
    if (node == null || !isOpen()) {
      deliverResult(
          result,
          SqlResult.createFailure(
              new SqlException(SqlState.CANNOT_CONNECT_NOW, "the node is not running")));
      return result;
    }
    Runnable disconnect =
        () ->
            deliverResult(
                result,
                SqlResult.createFailure(
                    new SqlException(SqlState.CONNECTION_FAILURE, "the node stopped")));
    var query = new RunningNode.OpenQuery(sql, simulation.getNowMillis(), disconnect);
    node.openQueries.add(query);
    if (LOGGER.isDebugEnabled()) {
      result.onValue(response -> logQuery(node, query.startMillis(), sql, response));
    }
    EventLoop loop = node.process.getEventLoop(loopIndex);
    loop.execute(
        () ->
            Promise.start(() -> getSession(node, loop).executeQuery(sql))
                .onComplete(
                    (_, failure) -> {
                      node.openQueries.remove(query);
                      if (failure != null && !(failure instanceof SqlException)) {
                        throw new AssertionError("unexpected failure of: " + sql, failure);
                      }
                      deliverResult(result, collector.takeResult((SqlException) failure));
                    }));
    return result;
  }

  /** Runs the simulation until the query is answered. */
  public SqlResult awaitResult(String sql) {
    return simulation.await(execute(sql));
  }

  /** Runs the simulation until the query is answered, and returns its rows or throws its error. */
  public List<List<@Nullable Object>> query(String sql) {
    return awaitResult(sql).requireSuccess().rows();
  }

  public void close() {
    Session opened = session;
    if (node != null && opened != null && isOpen()) {
      node.process.getEventLoop(loopIndex).execute(opened::close);
    }
  }

  private Session getSession(RunningNode running, EventLoop loop) {
    if (session == null) {
      session =
          running.node.getSessionFactory(loop).openSession(null, STARTUP_PARAMETERS, collector);
    }
    return session;
  }

  private void logQuery(RunningNode running, long startMillis, String sql, SqlResult result) {
    LOGGER.debug(
        "{} to {} ms, {}, connection {}: {} -> {} {} {}",
        startMillis,
        simulation.getNowMillis(),
        running.process.getNode().getAddress(),
        connectionId,
        sql,
        result.error() == null
            ? result.commandTag()
            : result.getSqlState() + " " + result.error().getMessage(),
        result.rows(),
        result.notices());
  }

  private void deliverResult(Promise<SqlResult> promise, SqlResult result) {
    simulation.schedule(0, () -> promise.complete(result));
  }
}
