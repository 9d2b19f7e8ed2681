package io.kindb.bench.interleaving;

import io.kindb.bench.comparison.Choices;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.postgresql.core.TransactionState;

/** Generates the next step of a case: its session, and transaction control or a row statement. */
final class StepGenerator {
  private static final String SAVEPOINT = "SAVEPOINT mark";

  private final Choices choices;
  private final TablePair tables;
  private final RowStatementGenerator rowStatements;
  private final List<Integer> sessions;
  private final int repeatableReadPercent;
  private final int autocommitPercent;
  private final int savepointPercent;
  private final Set<Integer> sessionsWithSavepoint = new TreeSet<>();

  StepGenerator(Choices choices, TablePair tables, KeyRange keys) {
    this.choices = choices;
    this.tables = tables;
    rowStatements = new RowStatementGenerator(choices, tables, keys);
    var candidates = new ArrayList<>(IntStream.range(0, SessionGroup.SIZE).boxed().toList());
    Collections.shuffle(candidates, choices.random());
    sessions = candidates.subList(0, choices.drawInteger(2, SessionGroup.SIZE));
    repeatableReadPercent = choices.drawElement(List.of(0, 0, 30, 100));
    autocommitPercent = choices.drawElement(List.of(0, 20, 50));
    savepointPercent = choices.drawElement(List.of(0, 0, 20));
  }

  int drawSession() {
    return choices.drawElement(sessions);
  }

  /** Returns a step for {@code session}, which the caller may discard. */
  Step generateStep(int session, TransactionState state) {
    return switch (state) {
      case IDLE -> {
        sessionsWithSavepoint.remove(session);
        yield choices.drawPercent(autocommitPercent)
            ? rowStatements.generateStep(session)
            : generateBegin(session);
      }
      case OPEN -> generateInTransaction(session);
      case FAILED ->
          sessionsWithSavepoint.contains(session) && choices.drawPercent(70)
              ? new Step(session, Step.Kind.UNLOCK, "ROLLBACK TO " + SAVEPOINT)
              : new Step(session, Step.Kind.UNLOCK, "ROLLBACK");
    };
  }

  /** Notes that a generated step was run. */
  void recordStep(Step step) {
    if (step.sql().equals(SAVEPOINT)) {
      sessionsWithSavepoint.add(step.session());
    } else if (step.sql().equals("RELEASE " + SAVEPOINT)) {
      sessionsWithSavepoint.remove(step.session());
    }
  }

  static Step createCommit(int session, TablePair tables) {
    boolean isChecked = tables.action() == TablePair.Action.DEFERRED;
    return new Step(session, isChecked ? Step.Kind.CHECKED_COMMIT : Step.Kind.UNLOCK, "COMMIT");
  }

  private Step generateBegin(int session) {
    return new Step(
        session,
        Step.Kind.LOCK_FREE,
        choices.drawPercent(repeatableReadPercent)
            ? "BEGIN ISOLATION LEVEL REPEATABLE READ"
            : "BEGIN");
  }

  private Step generateInTransaction(int session) {
    if (choices.drawPercent(18)) {
      return choices.drawPercent(80)
          ? createCommit(session, tables)
          : new Step(session, Step.Kind.UNLOCK, "ROLLBACK");
    }
    if (!choices.drawPercent(savepointPercent)) {
      return rowStatements.generateStep(session);
    }
    if (!sessionsWithSavepoint.contains(session)) {
      return new Step(session, Step.Kind.LOCK_FREE, SAVEPOINT);
    }
    return choices.drawPercent(70)
        ? new Step(session, Step.Kind.UNLOCK, "ROLLBACK TO " + SAVEPOINT)
        : new Step(session, Step.Kind.LOCK_FREE, choices.drawText("", "RELEASE ") + SAVEPOINT);
  }
}
