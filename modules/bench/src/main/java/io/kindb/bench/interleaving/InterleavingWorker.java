package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.comparison.ChunkRemover;
import io.kindb.bench.comparison.ComparisonSettings;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Generates, runs, classifies and minimizes cases on its own connections. Not thread-safe. */
final class InterleavingWorker implements AutoCloseable {
  @FunctionalInterface
  private interface StepSource {
    void runSteps(LockstepRun run) throws SQLException;
  }

  private final ComparisonSettings settings;
  private final ReferenceSystem reference;
  private final SubjectSystem subject;

  InterleavingWorker(ComparisonSettings settings, int workerIndex) throws SQLException {
    this.settings = settings;
    reference =
        new ReferenceSystem(new SessionGroup(settings.reference(), 0, ReferenceSystem.SETTINGS));
    try {
      subject =
          new SubjectSystem(
              new SessionGroup(settings.subject(), workerIndex, SubjectSystem.SETTINGS));
    } catch (SQLException e) {
      reference.sessions().close();
      throw e;
    }
  }

  Trace runCase(long seed) throws SQLException {
    var choices = new Choices(new SplittableRandom(seed));
    TablePair tables = choices.drawElement(TablePair.ALL);
    var keys = new KeyRange(seed);
    var generator = new StepGenerator(choices, tables, keys);
    return runSteps(tables, keys, run -> generateSteps(run, generator));
  }

  /** Runs those of {@code steps} whose outcome is specified when their turn comes. */
  Trace replayScript(TablePair tables, KeyRange keys, List<Step> steps) throws SQLException {
    return runSteps(
        tables,
        keys,
        run -> {
          for (Step step : steps) {
            run.tryStep(step);
          }
        });
  }

  Optional<WaitExplanation> findExplanation(Trace trace) throws SQLException {
    return new WaitClassifier(reference, trace).findExplanation();
  }

  /** Removes steps while the trace has an unexplained difference of the same kind. */
  Trace minimizeTrace(Trace original) throws SQLException {
    var reduction =
        new ChunkRemover.Reduction<Step>() {
          private Trace smallest = original;
          private int remainingReplayCount = settings.maxReplayCount();

          @Override
          public List<Step> getScript() {
            return smallest.listSteps();
          }

          @Override
          public void tryScript(List<Step> candidate) throws SQLException {
            if (remainingReplayCount-- > 0) {
              Trace trace = replayScript(original.tables(), original.keys(), candidate);
              if (trace.hasDifference()
                  && trace.entries().size() < smallest.entries().size()
                  && trace.getSignature().equals(original.getSignature())
                  && findExplanation(trace).isEmpty()) {
                smallest = trace;
              }
            }
          }
        };
    ChunkRemover.removeChunks(reduction);
    ChunkRemover.removeChunks(reduction);
    return reduction.smallest;
  }

  @Override
  public void close() throws SQLException {
    reference.sessions().close();
    subject.sessions().close();
  }

  private void generateSteps(LockstepRun run, StepGenerator generator) throws SQLException {
    Trace trace = run.getTrace();
    while (trace.entries().size() < settings.statementsPerCase() && !trace.hasDifference()) {
      int session = generator.drawSession();
      if (!run.isWaiting(session)) {
        Step step = generator.generateStep(session, run.getTransactionState(session));
        if (run.tryStep(step)) {
          generator.recordStep(step);
        }
      }
    }
  }

  private Trace runSteps(TablePair tables, KeyRange keys, StepSource source) throws SQLException {
    try (var _ = new CaseRows(reference.sessions(), tables, keys);
        var _ = new CaseRows(subject.sessions(), tables, keys)) {
      var run = new LockstepRun(reference, subject, tables, keys);
      source.runSteps(run);
      return run.finishCase();
    }
  }
}
