package io.kindb.bench;

import io.kindb.bench.giant.GiantWorkspace;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.mix.Interval;
import io.kindb.bench.mix.MixReport;
import io.kindb.bench.mix.Traffic;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.schema.Dataset;
import java.sql.SQLException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kindb bench giant}. */
@Command(
    name = "giant",
    description =
        "Load one giant workspace beside a loaded data set, delete it and time the cascade.",
    showDefaultValues = true,
    sortOptions = false)
final class GiantCommand extends BenchSubcommand {
  private static final int LOAD_CONNECTION_COUNT = 8;

  @Mixin GiantOptions giantOptions = new GiantOptions();

  @Option(
      names = "--rate",
      converter = Converters.NonNegativeInteger.class,
      description =
          "Requests per second of other tenants during the delete; 0 for an idle database.")
  int rate = 1000;

  @Option(
      names = "--interleaved",
      description =
          "Give the descendants ids among those of the other tenants, so that they share no blocks."
              + " No other generator may scan the tables meanwhile.")
  boolean isInterleaved;

  @Mixin TrafficOptions trafficOptions = new TrafficOptions();

  /**
   * @param otherTenants the traffic that was scheduled between the DELETE and its completion
   */
  record GiantResult(
      Dataset dataset,
      GiantWorkspace.Shape shape,
      int descendantCount,
      GiantWorkspace.DeleteTimes times,
      @Nullable MixReport otherTenants,
      Verification verification)
      implements Result {
    @Override
    public String formatText() {
      String traffic =
          otherTenants == null
              ? ""
              : "Other tenants meanwhile" + System.lineSeparator() + otherTenants.formatText();
      return String.format(
          Locale.ROOT,
          "Delete of %,d descendants (%s, %s): %s.%n%s%s",
          descendantCount,
          shape,
          dataset.describeSchema(),
          times.formatText(),
          traffic,
          verification.formatText());
    }

    @Override
    public boolean hasPassed() {
      return verification.hasPassed();
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    printProgress("Reading the data set into the model");
    try (var mix = trafficOptions.createMix(database)) {
      var pool = new SessionPool(database, LOAD_CONNECTION_COUNT);
      var giant =
          new GiantWorkspace(
              pool,
              mix.getDataset(),
              mix.getViolations(),
              giantOptions.shape,
              giantOptions.descendantCount,
              0);
      if (isInterleaved) {
        giant.interleaveIds(mix.getModel());
      }
      printProgress("Loading %,d descendants", giantOptions.descendantCount);
      giant.loadRows();
      printProgress("Deleting their root");
      GiantWorkspace.DeleteTimes times;
      Interval interval = null;
      if (rate == 0) {
        times = giant.deleteRoot();
      } else {
        try (Traffic traffic = mix.startTraffic(rate)) {
          Thread.sleep(trafficOptions.getWarmup());
          interval = traffic.startInterval();
          times = giant.deleteRoot();
        }
      }
      giant.verifyDeleted();
      MixReport otherTenants = interval == null ? null : interval.createReport();
      return new GiantResult(
          mix.getDataset(),
          giantOptions.shape,
          giantOptions.descendantCount,
          times,
          otherTenants,
          trafficOptions.finishRun(mix));
    }
  }
}
