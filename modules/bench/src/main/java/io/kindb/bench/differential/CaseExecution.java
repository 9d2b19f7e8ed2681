package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/** One execution of a case on both systems, in fresh tables. Not thread-safe. */
final class CaseExecution implements AutoCloseable {
  private final CaseRunner.Connections connections;
  private final SchemaSpec schema;
  private final boolean readsInsideTransactions;
  private final List<TestStatement> script = new ArrayList<>();
  private final List<TestStatement> transaction = new ArrayList<>();
  private final List<Explanation> explanations = new ArrayList<>();
  private Contents contents;
  private int failedStatementCount;
  private boolean diverged;
  private @Nullable Difference unexplained;

  /**
   * @param readsInsideTransactions whether the subject's rows are compared after each write of a
   *     transaction. That locates a difference exactly, but makes KinDB expand its cascades early.
   */
  CaseExecution(
      CaseRunner.Connections connections, SchemaSpec schema, boolean readsInsideTransactions)
      throws SQLException {
    this.connections = connections;
    this.schema = schema;
    this.readsInsideTransactions = readsInsideTransactions;
    for (TestConnection connection : List.of(connections.reference(), connections.subject())) {
      connection.endTransaction();
      connection.executeSql(schema.formatDrop());
      for (String sql : schema.formatCreate()) {
        connection.executeSql(sql);
      }
    }
    contents = Contents.readFrom(connections.reference(), schema);
  }

  /** Returns whether the systems' states differ, so that no further statement can be compared. */
  boolean hasDiverged() {
    return diverged;
  }

  TestStatement generateStatement(StatementGenerator generator) throws SQLException {
    return generator.generateStatement(
        contents, connections.reference().getTransactionState(), transaction);
  }

  void runStatement(TestStatement statement) throws SQLException {
    script.add(statement);
    Outcome expected = statement.executeOn(connections.reference());
    Outcome actual = statement.executeOn(connections.subject());
    // A wrong change by a statement without an effect shows at the next comparison.
    boolean hasEffect =
        !(expected instanceof Outcome.Failure || expected.equals(new Outcome.RowCount(0)));
    boolean readsRows =
        statement instanceof TestStatement.Control
            || (statement.isWrite() && (hasEffect || !expected.matchesOutcome(actual)));
    var reference =
        new Difference.Effect(
            expected, readsRows ? readContents(connections.reference(), true) : null);
    var subject =
        new Difference.Effect(
            actual,
            readsRows ? readContents(connections.subject(), readsInsideTransactions) : null);
    failedStatementCount += reference.hasFailed() ? 1 : 0;
    if (!reference.matchesEffect(subject)) {
      classifyDifference(
          new Difference(statement, List.copyOf(transaction), contents, reference, subject));
    }
    contents = Objects.requireNonNullElse(reference.contents(), contents);
    if (connections.reference().getTransactionState() == TransactionState.IDLE) {
      transaction.clear();
    } else {
      transaction.add(statement);
    }
  }

  private @Nullable Contents readContents(TestConnection connection, boolean readsInTransaction)
      throws SQLException {
    boolean readable =
        switch (connection.getTransactionState()) {
          case IDLE -> true;
          case OPEN -> readsInTransaction;
          case FAILED -> false;
        };
    return readable ? Contents.readFrom(connection, schema) : null;
  }

  private void classifyDifference(Difference difference) throws SQLException {
    Contents subjectContents = difference.subject().contents();
    boolean failedWithChanges =
        difference.subject().hasFailed()
            && subjectContents != null
            && !subjectContents.equals(contents);
    Optional<Explanation> explanation =
        failedWithChanges
            ? Optional.empty()
            : new DifferenceClassifier(connections.experiments(), schema, difference)
                .findExplanation();
    explanation.ifPresentOrElse(explanations::add, () -> unexplained = difference);
    diverged =
        explanation.isEmpty()
            || !difference.reference().hasFailed()
            || !difference.subject().hasFailed();
  }

  CaseResult getResult() {
    return new CaseResult(
        schema, List.copyOf(script), failedStatementCount, List.copyOf(explanations), unexplained);
  }

  @Override
  public void close() throws SQLException {
    for (TestConnection connection : List.of(connections.reference(), connections.subject())) {
      connection.endTransaction();
      connection.executeSql(schema.formatDrop());
    }
  }
}
