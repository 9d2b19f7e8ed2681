package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.mix.Interval;
import io.kindb.bench.mix.Mix;
import io.kindb.bench.mix.MixReport;
import io.kindb.bench.mix.RateSearch;
import io.kindb.bench.mix.Traffic;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.schema.Dataset;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kindb bench mix}. */
@Command(
    name = "mix",
    description =
        "Run the traffic mix on a loaded data set, and check every answer against a model.",
    showDefaultValues = true,
    sortOptions = false)
final class MixCommand extends BenchSubcommand {
  @Option(
      names = "--rate",
      split = ",",
      paramLabel = "RATE",
      defaultValue = "5000",
      converter = Converters.PositiveInteger.class,
      description =
          "Requests per second of all generators together; 4%% of them are deletes."
              + " Each rate is one trial.")
  List<Integer> rates = List.of();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = Converters.PositiveInteger.class,
      description = "Length of each measurement.")
  int durationSeconds = 30;

  @Option(names = "--search", description = "Search for the sustained rate, starting at --rate.")
  boolean search;

  @Option(
      names = "--phases",
      description =
          "Instead of --duration: start a measurement at each line of standard input, without"
              + " pausing the traffic, and stop at its end.")
  boolean phases;

  @Mixin TrafficOptions trafficOptions = new TrafficOptions();

  /**
   * @param sustained the fastest trial that met the limits; null if none did or an answer was wrong
   */
  record MixResult(
      Dataset dataset,
      long initialRowCount,
      List<MixReport> trials,
      @Nullable MixReport sustained,
      Verification verification)
      implements Result {
    @Override
    public String formatText() {
      var text = new StringBuilder();
      text.append(
          String.format(
              Locale.ROOT, "Mix on %,d rows (%s)%n", initialRowCount, dataset.describeSchema()));
      if (!trials.isEmpty()) {
        text.append((sustained == null ? trials.getLast() : sustained).formatText());
      }
      if (trials.size() > 1 && sustained != null) {
        text.append(
            String.format(
                Locale.ROOT,
                "Sustained rate after %d trials: %,.0f deletes/s (%,.0f requests/s).%n",
                trials.size(),
                sustained.deletesPerSecond(),
                sustained.requestsPerSecond()));
      }
      return text.append(verification.formatText()).toString();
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
      long initialRowCount = mix.countRows();
      if (mix.getViolations().getCount() > 0) {
        var failure = Verification.createFrom(initialRowCount, mix.getViolations());
        return new MixResult(mix.getDataset(), initialRowCount, List.of(), null, failure);
      }
      List<MixReport> trials = search ? searchRate(mix) : phases ? runPhases(mix) : runTrials(mix);
      printProgress("Finishing the run");
      Verification verification = trafficOptions.finishRun(mix);
      MixReport sustained =
          trials.stream()
              .filter(trial -> trial.meetsLimits() && verification.hasPassed())
              .max(Comparator.comparingDouble(MixReport::offeredRequestsPerSecond))
              .orElse(null);
      return new MixResult(mix.getDataset(), initialRowCount, trials, sustained, verification);
    }
  }

  private List<MixReport> runTrials(Mix mix) throws SQLException, InterruptedException {
    var trials = new ArrayList<MixReport>();
    for (int rate : rates) {
      trials.add(runTrial(mix, rate));
    }
    return trials;
  }

  private List<MixReport> searchRate(Mix mix) throws SQLException, InterruptedException {
    int rate = rates.getFirst();
    printProgress("Warming up at %,d requests/s", rate);
    mix.measureRate(rate, trafficOptions.getWarmup(), Duration.ofSeconds(durationSeconds));
    var trials = new ArrayList<MixReport>();
    var rateSearch = new RateSearch(rate);
    while (!rateSearch.isFinished() && mix.getViolations().getCount() == 0) {
      trials.add(runTrial(mix, rateSearch.getNextRate()));
      rateSearch.recordTrial(trials.getLast().meetsLimits());
    }
    return trials;
  }

  private List<MixReport> runPhases(Mix mix) throws SQLException, InterruptedException {
    var intervals = new ArrayList<Interval>();
    try (Traffic traffic = mix.startTraffic(rates.getFirst())) {
      Thread.sleep(trafficOptions.getWarmup());
      printProgress("Waiting for the first phase");
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
          .lines()
          .forEach(_ -> intervals.add(traffic.startInterval()));
    }
    return intervals.stream().map(Interval::createReport).toList();
  }

  private MixReport runTrial(Mix mix, double trialRate) throws SQLException, InterruptedException {
    printProgress("Starting a trial");
    MixReport report =
        mix.measureRate(trialRate, trafficOptions.getWarmup(), Duration.ofSeconds(durationSeconds));
    printProgress(
        "Offered %,.0f requests/s: served %,.0f, worst p99 %.1f ms, slowest cascade %.0f ms, limits %s",
        report.offeredRequestsPerSecond(),
        report.requestsPerSecond(),
        report.findWorstP99Ms(),
        report.cascades().maxMs(),
        report.meetsLimits() ? "met" : "missed");
    return report;
  }
}
