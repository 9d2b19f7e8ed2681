package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.mix.Verification;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** {@code kindb bench load}. */
@Command(
    name = "load",
    description = "Create the project tracker's tables and load generated workspaces with COPY.",
    showDefaultValues = true,
    sortOptions = false)
final class LoadCommand extends BenchSubcommand {

  @Option(
      names = "--rows",
      converter = Converters.PositiveInteger.class,
      description = "Expected rows in total. The workspace count is this divided by 75.")
  int rowCount = 1_000_000;

  @Option(names = "--layout", description = "One of: ${COMPLETION-CANDIDATES}.")
  Layout layout = Layout.SCATTERED;

  @Option(
      names = "--probe",
      description = "Add a RESTRICT edge and a NO ACTION diamond below the cascades.")
  boolean probe;

  @Option(names = "--seed", description = "The same seed and row count give the same data.")
  long seed = 1;

  @Option(
      names = "--connections",
      converter = Converters.PositiveInteger.class,
      description = "Parallel COPY statements.")
  int connectionCount = 8;

  @Option(names = "--replace", description = "Drop the benchmark's tables first, if they exist.")
  boolean replace;

  @Option(names = "--schema-only", description = "Create the tables, for a load with --share.")
  boolean schemaOnly;

  @Option(
      names = "--share",
      paramLabel = "INDEX/COUNT",
      converter = Converters.ShareText.class,
      description = "Load one generator's part of the data set that --schema-only described.")
  @Nullable Share share;

  @Option(
      names = "--verify",
      description = "Read the rows back and compare them with the generated rows.")
  boolean verify;

  record LoadResult(
      Dataset dataset,
      long rowCount,
      double seconds,
      double rowsPerSecond,
      @Nullable Verification verification)
      implements Result {
    @Override
    public String formatText() {
      return String.format(
              Locale.ROOT,
              "Loaded %,d rows (%s, %,d workspaces) in %.1f s: %,.0f rows/s.%n",
              rowCount,
              dataset.describeSchema(),
              dataset.workspaceCount(),
              seconds,
              rowsPerSecond)
          + (verification == null ? "" : verification.formatText());
    }

    @Override
    public boolean hasPassed() {
      return verification == null || verification.hasPassed();
    }
  }

  @Override
  Result runWorkload(Database database) throws SQLException, InterruptedException {
    Dataset dataset = share == null ? createDataset(database) : readDataset(database);
    if (schemaOnly) {
      return new LoadResult(dataset, 0, 0, 0, null);
    }
    Share ownShare = share == null ? Share.ALL : share;
    var loader = new Loader(new SessionPool(database, connectionCount), dataset);
    long startNanos = System.nanoTime();
    try (var _ =
        new ProgressTimer(() -> printProgress("%,d rows loaded", loader.getLoadedRowCount()))) {
      loader.loadShare(ownShare);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    loader.analyzeTables();
    long loadedRowCount = loader.getLoadedRowCount();
    Verification verification = null;
    if (verify) {
      var violations = new ViolationLog();
      loader.verifyShare(ownShare, violations);
      verification = Verification.createFrom(loadedRowCount, violations);
    }
    return new LoadResult(dataset, loadedRowCount, seconds, loadedRowCount / seconds, verification);
  }

  private Dataset createDataset(Database database) throws SQLException {
    if (replace) {
      Dataset.dropSchema(database);
    }
    var dataset =
        new Dataset(layout, probe, Math.ceilDiv(rowCount, Dataset.MEAN_WORKSPACE_ROW_COUNT), seed);
    dataset.createSchema(database);
    return dataset;
  }

  private Dataset readDataset(Database database) throws SQLException {
    for (String option :
        List.of("--rows", "--layout", "--probe", "--seed", "--replace", "--schema-only")) {
      if (getCommandLine().getParseResult().hasMatchedOption(option)) {
        throw new ParameterException(
            getCommandLine(),
            "--share loads into existing tables; pass " + option + " to the --schema-only run");
      }
    }
    return Dataset.readFrom(database);
  }
}
