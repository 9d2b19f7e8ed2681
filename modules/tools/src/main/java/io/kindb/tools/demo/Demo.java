package io.kindb.tools.demo;

import io.kindb.bench.giant.GiantWorkspace;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.mix.Mix;
import io.kindb.bench.mix.MixSettings;
import io.kindb.bench.mix.Traffic;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;

/** Starts a cluster, loads it, runs the {@link TrafficScenario}, checks the result and reports. */
public final class Demo {
  private static final int NODE_COUNT = 5;
  private static final int GATEWAY_COUNT = 2;
  private static final int PARTITION_COUNT = 64;
  private static final int LOAD_CONNECTION_COUNT = 10;
  private static final int MIX_CONNECTION_COUNT = 50;

  /**
   * @param rowCount the expected rows of the ordinary workspaces
   * @param rate the requests per second of the mix
   */
  public record Settings(int basePort, int rowCount, int descendantCount, int rate) {}

  private final Settings settings;
  private final PrintWriter output;
  private final Narrator narrator;
  private final Predicate<NodeAddress> clusterCheck;

  /**
   * @param clusterCheck runs {@code kindb check} through a node, and returns whether it succeeded
   */
  public Demo(Settings settings, PrintWriter output, Predicate<NodeAddress> clusterCheck) {
    this.settings = settings;
    this.output = output;
    this.narrator = new Narrator(output);
    this.clusterCheck = clusterCheck;
  }

  /**
   * @throws CommandException if a step or a check fails
   */
  public void run() throws IOException, InterruptedException {
    try (var demoCluster = new DemoCluster()) {
      narrator.printStep(
          "Starting %d nodes with %d partitions, three replicas each, and %d gateways",
          NODE_COUNT, PARTITION_COUNT, GATEWAY_COUNT);
      LocalCluster cluster =
          demoCluster.startNodes(NODE_COUNT, GATEWAY_COUNT, PARTITION_COUNT, settings.basePort());
      try {
        DemoReport report = runOnCluster(cluster);
        report.printTo(output);
        if (!report.hasPassed()) {
          throw new CommandException("a check failed");
        }
      } catch (SQLException | CommandException exception) {
        throw new CommandException(
            "%s; the nodes' logs are in %s", exception.getMessage(), demoCluster.keepLogs());
      }
    }
  }

  private DemoReport runOnCluster(LocalCluster cluster) throws SQLException, InterruptedException {
    Database database =
        Database.createLocal(
            cluster.getGateways().stream().map(node -> node.getAddress().toString()).toList());
    var pool = new SessionPool(database, LOAD_CONNECTION_COUNT);
    Dataset dataset = loadDataset(pool);
    try (var mix =
            new Mix(database, new MixSettings(Share.ALL, MIX_CONNECTION_COUNT, 1, List.of()));
        var session = new Session(database, 0)) {
      narrator.printStep(
          "Loading one giant workspace with %,d descendants", settings.descendantCount());
      var giant =
          new GiantWorkspace(
              pool,
              dataset,
              mix.getViolations(),
              GiantWorkspace.Shape.TREE,
              settings.descendantCount(),
              0);
      giant.loadRows();
      narrator.printStep(
          "Serving %,d requests/s through the gateways, and checking each answer", settings.rate());
      var scenario = new TrafficScenario(cluster, session, narrator);
      GiantWorkspace.DeleteTimes times;
      try (Traffic traffic = mix.startTraffic(settings.rate())) {
        times = scenario.runPhases(traffic, giant);
      }
      narrator.printStep("Comparing every row with the model");
      giant.verifyDeleted();
      Verification verification = mix.verifyContents();
      narrator.printStep("Running kindb check");
      boolean clean = clusterCheck.test(cluster.getNodes().getFirst().getAddress());
      return new DemoReport(
          scenario.createPhaseReports(), settings.descendantCount(), times, verification, clean);
    }
  }

  private Dataset loadDataset(SessionPool pool) throws SQLException, InterruptedException {
    var dataset =
        new Dataset(
            Layout.SCATTERED,
            false,
            Math.ceilDiv(settings.rowCount(), Dataset.MEAN_WORKSPACE_ROW_COUNT),
            1);
    narrator.printStep(
        "Loading %,d workspaces with their projects, tasks, comments, users and invoices",
        dataset.workspaceCount());
    dataset.createSchema(pool.database());
    new Loader(pool, dataset).loadShare(Share.ALL);
    return dataset;
  }
}
