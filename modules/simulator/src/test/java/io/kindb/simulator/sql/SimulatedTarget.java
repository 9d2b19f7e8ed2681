package io.kindb.simulator.sql;

import io.kindb.catalog.SqlException;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;

/** A simulated cluster. Successive connections go to successive nodes. */
final class SimulatedTarget implements ScriptTarget {
  /**
   * How statements are sent. The extended protocol falls back where only a simple query applies.
   */
  enum Protocol {
    SIMPLE,
    EXTENDED
  }

  private final Protocol protocol;
  private final SimulatedCluster cluster;
  private final Map<String, RecordingClient> clients = new HashMap<>();

  SimulatedTarget(SimulatedCluster cluster, Protocol protocol) {
    this.cluster = cluster;
    this.protocol = protocol;
  }

  @Override
  public Outcome execute(String connectionName, String sql, String copyData) {
    RecordingClient client =
        clients.computeIfAbsent(
            connectionName,
            _ ->
                new RecordingClient(
                    cluster.getSimulation(),
                    cluster.getSessionFactory(clients.size() % cluster.getNodeCount())));
    client.clearResults(copyData);
    try {
      if (protocol == Protocol.SIMPLE || sql.contains("; ") || sql.contains("$1")) {
        cluster.getSimulation().await(client.session.executeQuery(sql));
      } else {
        client.prepare("", sql);
        client.executePrepared("", true);
      }
      return client.getOutcome();
    } catch (SqlException exception) {
      return new Outcome.Failure(exception.getCode());
    }
  }
}
