package io.kindb.tools.demo;

import io.kindb.bench.giant.GiantWorkspace;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.mix.Interval;
import io.kindb.bench.mix.MixReport;
import io.kindb.bench.mix.Traffic;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.cli.cluster.LocalNode;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * The events that happen to the cluster while it serves the mix. Each is one phase of the report.
 */
final class TrafficScenario {
  private static final Duration STEADY_DURATION = Duration.ofSeconds(5);
  private static final Duration KILL_DELAY = Duration.ofMillis(500);

  private static final int KILLED_NODE_INDEX = 2;

  /** Not the first, which serves the scenario's own statements. Its clients must fail over. */
  private static final int KILLED_GATEWAY_INDEX = 1;

  /** Neither change alters an answer of the mix, so the model stays valid throughout. */
  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "ALTER TABLE projects ADD COLUMN owner_id bigint",
          "ALTER TABLE projects ADD FOREIGN KEY (owner_id) REFERENCES users ON DELETE SET NULL",
          "ALTER TABLE invoices DROP CONSTRAINT invoices_workspace_id_fkey,"
              + " ADD FOREIGN KEY (workspace_id) REFERENCES workspaces ON DELETE NO ACTION");

  private final LocalCluster cluster;
  private final Session session;
  private final Narrator narrator;
  private final SequencedMap<String, Interval> phases = new LinkedHashMap<>();

  TrafficScenario(LocalCluster cluster, Session session, Narrator narrator) {
    this.cluster = cluster;
    this.session = session;
    this.narrator = narrator;
  }

  GiantWorkspace.DeleteTimes runPhases(Traffic traffic, GiantWorkspace giant)
      throws SQLException, InterruptedException {
    phases.put("warm-up", traffic.startInterval());
    Thread.sleep(STEADY_DURATION);
    phases.put("steady state", traffic.startInterval());
    Thread.sleep(STEADY_DURATION);
    phases.put("SIGKILL and restart of a gateway", traffic.startInterval());
    LocalNode gateway = cluster.getGateways().get(KILLED_GATEWAY_INDEX);
    narrator.printStep("Killing a gateway with SIGKILL; its clients move to the other one");
    gateway.kill();
    cluster.startNode(gateway.getIndex());
    narrator.printStep("The gateway has joined again, under a new id");

    phases.put("constraint changes", traffic.startInterval());
    changeSchema();
    phases.put("node join", traffic.startInterval());
    narrator.printStep("Adding a node; partitions start to move to it");
    cluster.addNodes(1);
    phases.put("giant delete, moves and SIGKILL", traffic.startInterval());
    GiantWorkspace.DeleteTimes times = deleteWhileKillingNode(giant);
    phases.put("node restart", traffic.startInterval());
    narrator.printStep("Restarting node %d", KILLED_NODE_INDEX);
    cluster.startNode(KILLED_NODE_INDEX);
    List<Integer> replicaCounts =
        session.queryRows(
            "SELECT replica_count FROM kindb.nodes WHERE NOT gateway ORDER BY node_id",
            row -> row.getInt(1));
    narrator.printStep("Replicas per node, the new one last: %s", replicaCounts);
    return times;
  }

  /** Returns the traffic of each phase. The traffic must have been closed. */
  SequencedMap<String, MixReport> createPhaseReports() {
    var reports = new LinkedHashMap<String, MixReport>();
    phases.forEach((name, interval) -> reports.put(name, interval.createReport()));
    return reports;
  }

  private void changeSchema() throws SQLException {
    for (String sql : SCHEMA_CHANGES) {
      narrator.printStep("%s", sql);
      session.executeStatement(sql);
    }
  }

  private GiantWorkspace.DeleteTimes deleteWhileKillingNode(GiantWorkspace giant)
      throws SQLException, InterruptedException {
    narrator.printStep("Deleting the giant workspace");
    var delete = new FutureTask<>(giant::deleteRoot);
    Thread.ofPlatform().daemon().name("giant-delete").start(delete);
    Thread.sleep(KILL_DELAY);
    narrator.printStep("Killing node %d with SIGKILL", KILLED_NODE_INDEX);
    cluster.getNodes().get(KILLED_NODE_INDEX).kill();
    try {
      GiantWorkspace.DeleteTimes times = delete.get();
      narrator.printStep("The cascade is complete");
      return times;
    } catch (ExecutionException exception) {
      throw new SQLException("the giant delete failed: " + exception.getCause(), exception);
    }
  }
}
