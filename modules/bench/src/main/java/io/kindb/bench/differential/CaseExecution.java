package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/**
 * One execution of a case on both systems, in fresh tables. Not thread-safe.
 *
 * <p>An explained difference does not end the case. Inside a transaction, both systems roll back.
 * Outside one, the reference takes over the subject's rows.
 */
final class CaseExecution implements AutoCloseable {
  private static final TestStatement ROLLBACK = new TestStatement.Control("ROLLBACK");

  /** Stands for the statement in a difference that only another connection sees. */
  private static final TestStatement OBSERVATION = new TestStatement.Query("OBSERVER", false);

  private final CaseRunner.Connections connections;
  private final String namePrefix;
  private final SchemaSpec initialSchema;
  private final List<TestStatement> script = new ArrayList<>();
  private final List<TestStatement> transaction = new ArrayList<>();
  private final List<Explanation> explanations = new ArrayList<>();
  private DatabaseState state;
  private DatabaseState committedState;
  private boolean readsInsideTransactions;
  private boolean needsRollback;
  private int failedStatementCount;
  private @Nullable Difference unexplained;

  CaseExecution(CaseRunner.Connections connections, String namePrefix, SchemaSpec schema)
      throws SQLException {
    this.connections = connections;
    this.namePrefix = namePrefix;
    initialSchema = schema;
    for (TestConnection connection : List.of(connections.reference(), connections.subject())) {
      dropTables(connection);
      for (String sql : schema.formatCreate()) {
        connection.executeSql(sql);
      }
    }
    state = DatabaseState.readFrom(connections.reference(), namePrefix);
    committedState = state;
  }

  /**
   * Sets whether the subject's rows are compared after each write of a transaction. That locates a
   * difference exactly, but makes KinDB expand its cascades early.
   */
  void setReadsInsideTransactions(boolean reads) {
    readsInsideTransactions = reads;
  }

  /** Returns whether an unexplained difference has ended the case. */
  boolean hasDiverged() {
    return unexplained != null;
  }

  /** Returns whether the transaction has an explained difference, and so must not continue. */
  boolean needsRollback() {
    return needsRollback;
  }

  int getStatementCount() {
    return script.size();
  }

  TestStatement generateStatement(StatementGenerator generator) throws SQLException {
    if (needsRollback) {
      generator.discardMigration();
      return ROLLBACK;
    }
    return generator.generateStatement(
        state, connections.reference().getTransactionState(), transaction);
  }

  /** Runs {@code requested}, or ROLLBACK if the transaction needs that. */
  void runStatement(TestStatement requested) throws SQLException {
    TestStatement statement = needsRollback ? ROLLBACK : requested;
    needsRollback = false;
    script.add(statement);
    Outcome actual = statement.executeOn(connections.subject());
    Outcome expected = runOnReference(statement, actual);
    DatabaseState stateBefore = state;
    Difference difference = compareEffects(statement, expected, actual);
    if (difference != null) {
      classifyDifference(difference, stateBefore);
    }
    if (hasDiverged()) {
      return;
    }
    boolean isIdle = connections.reference().getTransactionState() == TransactionState.IDLE;
    if (statement instanceof TestStatement.SchemaChange || (isIdle && hasSchemaChange())) {
      compareObserverView(isIdle ? state : committedState);
    }
    if (!isIdle) {
      transaction.add(statement);
    } else if (!hasDiverged()) {
      transaction.clear();
      committedState = state;
    }
  }

  CaseResult getResult() {
    return new CaseResult(
        initialSchema,
        List.copyOf(script),
        committedState,
        failedStatementCount,
        List.copyOf(explanations),
        unexplained);
  }

  @Override
  public void close() throws SQLException {
    dropTables(connections.reference());
    dropTables(connections.subject());
  }

  /**
   * After an explained refusal the reference fails too, so the refusal must have changed nothing.
   */
  private Outcome runOnReference(TestStatement statement, Outcome actual) throws SQLException {
    Optional<Explanation> refusal =
        new AlterationProbe(connections.reference(), statement.sql())
                .isHiddenViolation(actual.getStatus())
            ? Optional.of(Explanation.SEVERAL_VIOLATIONS)
            : new RefusalProbe(
                    connections.reference(),
                    connections.experiments(),
                    namePrefix,
                    hasQueriedInTransaction())
                .findRefusal(statement, actual);
    if (refusal.isPresent()) {
      explanations.add(refusal.get());
      connections.reference().runStatement("SELECT 1 / 0");
      return actual;
    }
    Outcome expected = statement.executeOn(connections.reference());
    failedStatementCount += expected instanceof Outcome.Failure ? 1 : 0;
    return expected;
  }

  /** The comparison after a schema change is a query too. */
  private boolean hasQueriedInTransaction() {
    return readsInsideTransactions
        || !transaction.stream().allMatch(TestStatement.Control.class::isInstance);
  }

  /** Reads what the statement can have changed, and updates {@link #state}. */
  private @Nullable Difference compareEffects(
      TestStatement statement, Outcome expected, Outcome actual) throws SQLException {
    Contents contentsBefore = state.contents();
    boolean isControl = statement instanceof TestStatement.Control;
    boolean readsSchema =
        statement instanceof TestStatement.SchemaChange || (isControl && hasSchemaChange());
    // A wrong change by a statement without an effect shows at the next comparison.
    boolean hasEffect =
        !(expected instanceof Outcome.Failure || expected.equals(new Outcome.RowCount(0)));
    boolean readsRows =
        readsSchema
            || isControl
            || (statement.isWrite() && (hasEffect || !expected.matchesOutcome(actual)));
    var reference = new Difference.Effect(expected, null);
    if (readsRows && connections.reference().getTransactionState() != TransactionState.FAILED) {
      state =
          readsSchema
              ? DatabaseState.readFrom(connections.reference(), namePrefix)
              : state.withContents(Contents.readFrom(connections.reference(), state.schema()));
      reference =
          new Difference.Effect(
              expected, state.contents(), readsSchema ? state.catalog().describeObjects() : null);
    }
    TransactionState subjectState = connections.subject().getTransactionState();
    boolean isReadable = subjectState != TransactionState.FAILED;
    Difference.Effect subject =
        readEffect(
            connections.subject(),
            actual,
            readsRows
                    && isReadable
                    && (readsInsideTransactions || subjectState == TransactionState.IDLE)
                ? state.schema()
                : null,
            readsSchema && isReadable);
    return reference.matchesEffect(subject)
        ? null
        : new Difference(statement, List.copyOf(transaction), contentsBefore, reference, subject);
  }

  /** A connection to another node must see the committed schema and rows, without waiting. */
  private void compareObserverView(DatabaseState expected) {
    TestConnection observer = connections.observer();
    if (observer == null) {
      return;
    }
    var done = new Outcome.RowCount(0);
    var reference =
        new Difference.Effect(done, expected.contents(), expected.catalog().describeObjects());
    Difference.Effect subject = readEffect(observer, done, expected.schema(), true);
    if (!reference.matchesEffect(subject)) {
      var statements = new ArrayList<>(transaction);
      statements.add(script.getLast());
      unexplained =
          new Difference(OBSERVATION, statements, expected.contents(), reference, subject);
    }
  }

  /** A read that fails replaces the outcome, so that it is minimized like any other difference. */
  private Difference.Effect readEffect(
      TestConnection connection,
      Outcome outcome,
      @Nullable SchemaSpec tablesToRead,
      boolean readsSchema) {
    List<String> schemaObjects = null;
    try {
      schemaObjects =
          readsSchema ? CatalogSnapshot.readFrom(connection, namePrefix).describeObjects() : null;
      return new Difference.Effect(
          outcome,
          tablesToRead == null ? null : Contents.readFrom(connection, tablesToRead),
          schemaObjects);
    } catch (SQLException e) {
      String message = "after " + outcome + ", " + e.getMessage();
      return new Difference.Effect(
          new Outcome.Failure("unreadable", message, "", "", ""), null, schemaObjects);
    }
  }

  private void classifyDifference(Difference difference, DatabaseState stateBefore)
      throws SQLException {
    Difference.Effect subject = difference.subject();
    Contents subjectContents = subject.contents();
    boolean failedWithChanges =
        subject.hasFailed()
            && subjectContents != null
            && !subjectContents.equals(stateBefore.contents());
    Optional<Explanation> explanation =
        failedWithChanges || !difference.reference().matchesSchema(subject)
            ? Optional.empty()
            : new DifferenceClassifier(connections.experiments(), stateBefore.schema(), difference)
                .findExplanation();
    if (explanation.isEmpty()) {
      unexplained = difference;
      return;
    }
    explanations.add(explanation.get());
    if (subject.hasFailed() && difference.reference().hasFailed()) {
      return;
    }
    if (transaction.isEmpty()) {
      replaceReferenceRows(requireNonNull(subjectContents));
    } else {
      needsRollback = true;
    }
  }

  private void replaceReferenceRows(Contents contents) throws SQLException {
    var statements =
        new StringJoiner("; ", "BEGIN; SET LOCAL session_replication_role = replica; ", "; COMMIT");
    state.schema().tables().forEach(table -> statements.add("DELETE FROM " + table.name()));
    state.schema().createInserts(contents).forEach(insert -> statements.add(insert.sql()));
    connections.reference().executeSql(statements.toString());
    state = state.withContents(contents);
  }

  private boolean hasSchemaChange() {
    return transaction.stream().anyMatch(TestStatement.SchemaChange.class::isInstance);
  }

  private void dropTables(TestConnection connection) throws SQLException {
    connection.endTransaction();
    List<String> names = CatalogSnapshot.readRelationNames(connection, namePrefix, 'r');
    if (!names.isEmpty()) {
      connection.executeSql("DROP TABLE " + String.join(", ", names) + " CASCADE");
    }
  }
}
