package io.kindb.bench.mix;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.ParallelTasks;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.load.WorkspaceGenerator;
import io.kindb.bench.model.DatabaseContents;
import io.kindb.bench.model.Model;
import io.kindb.bench.model.ModelFile;
import io.kindb.bench.model.RowStore;
import io.kindb.bench.model.ViolationLog;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Share;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A generator for one share of a loaded data set: its model and its connections. Nothing else may
 * write to that share while it is open. Not thread-safe.
 */
public final class Mix implements AutoCloseable {
  /** A request without a response for this long has an unknown outcome. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private static final int CONNECT_THREAD_COUNT = 16;

  private final Database database;
  private final Dataset dataset;
  private final MixSettings settings;
  private final ViolationLog violations = new ViolationLog();
  private final Timeline timeline = new Timeline();
  private final Model model;
  private final WorkspaceDistribution distribution;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();

  /** Builds the model from the current contents of the database. */
  public Mix(Database database, MixSettings settings) throws SQLException, InterruptedException {
    this(database, settings, ModelSource.SCAN);
  }

  /** Builds the model from {@code source}. */
  public Mix(Database database, MixSettings settings, ModelSource source)
      throws SQLException, InterruptedException {
    this.database = database;
    this.dataset = Dataset.readFrom(database);
    this.settings = settings;
    if (settings.share().countWorkspaces(dataset) == 0) {
      throw new SQLException(settings.share() + " contains no workspace of " + dataset);
    }
    this.model = new Model(settings.share(), readInitialRows(source), violations);
    this.distribution = new WorkspaceDistribution(dataset, settings.share());
  }

  private List<RowStore> readInitialRows(ModelSource source)
      throws SQLException, InterruptedException {
    Share share = settings.share();
    Path file = source.file();
    if (file != null && Files.exists(file)) {
      try {
        return new ModelFile(file, dataset, share).readWorkspaces();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!source.unmodified()) {
      return readContents().listWorkspaces();
    }
    return IntStream.range(0, share.countWorkspaces(dataset))
        .parallel()
        .mapToObj(
            offset -> WorkspaceGenerator.generateWorkspace(dataset, share.toWorkspaceIndex(offset)))
        .toList();
  }

  /** Saves the model for a later run. No traffic may be running. */
  public void writeModel(Path file) throws IOException {
    new ModelFile(file, dataset, settings.share()).writeModel(model);
  }

  /** No request may be running while it is read. */
  public Model getModel() {
    return model;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public Dataset getDataset() {
    return dataset;
  }

  /** Returns the number of rows in the model. No traffic may be running. */
  public long countRows() {
    return model.countRows();
  }

  /** Returns what was wrong with the initial contents and with the answers so far. */
  public ViolationLog getViolations() {
    return violations;
  }

  /**
   * Starts this share's part of the traffic.
   *
   * @param totalRate the requests per second of all shares together
   */
  public Traffic startTraffic(double totalRate) throws SQLException, InterruptedException {
    if (workers.isEmpty()) {
      createWorkers();
    }
    double rate = totalRate * distribution.getTrafficFraction();
    return new Traffic(workers, rate, settings.serverPids(), timeline, database, violations);
  }

  /** Runs the traffic for {@code warmup} and {@code duration}, and reports the latter. */
  public MixReport measureRate(double totalRate, Duration warmup, Duration duration)
      throws SQLException, InterruptedException {
    Interval interval;
    try (Traffic traffic = startTraffic(totalRate)) {
      Thread.sleep(warmup);
      interval = traffic.startInterval();
      Thread.sleep(duration);
    }
    return interval.createReport();
  }

  /** Compares the whole share with the model. No traffic may be running. */
  public Verification verifyContents() throws SQLException, InterruptedException {
    DatabaseContents contents = readContents();
    model.compareWith(contents);
    return Verification.createFrom(contents.countRows(), violations);
  }

  private DatabaseContents readContents() throws SQLException, InterruptedException {
    return DatabaseContents.readFrom(database, dataset, settings.share(), violations);
  }

  private void createWorkers() throws SQLException, InterruptedException {
    var statements = new MixStatements(dataset);
    var seeds = new SplittableRandom(settings.seed() + settings.share().index());
    for (int index = 0; index < settings.connectionCount(); index++) {
      var session = new Session(database, settings.share().index() + index, READ_TIMEOUT);
      sessions.add(session);
      RandomGenerator random = seeds.split();
      var planner = new RequestPlanner(dataset, model, distribution, random);
      workers.add(new Worker(session, planner, statements, violations, random));
    }
    ParallelTasks.runTasks(
        CONNECT_THREAD_COUNT, sessions.size(), (_, index) -> sessions.get(index).getConnection());
  }

  @Override
  public void close() {
    sessions.forEach(Session::close);
  }
}
