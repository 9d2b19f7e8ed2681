package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.FailureKind;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Tests a difference against the rules of {@link Explanation}, by experiments on the reference. */
record DifferenceClassifier(TestConnection connection, SchemaSpec schema, Difference difference) {
  private static final int ORDER_COUNT = 40;
  private static final int MAX_RELAXATION_COUNT = 10;

  Optional<Explanation> findExplanation() throws SQLException {
    if (!difference.statement().isWrite()) {
      return Optional.empty();
    }
    try (Experiment experiment = createExperiment(0)) {
      if (isCascadeBeforeRestrict(experiment, difference.reference())) {
        return Optional.of(Explanation.CASCADE_BEFORE_RESTRICT);
      }
    }
    if (isViolationOfOneRow()) {
      return Optional.of(Explanation.SEVERAL_VIOLATIONS);
    }
    if (isKeyFreedByLaterTuple()) {
      return Optional.of(Explanation.ROW_OR_TRIGGER_ORDER);
    }
    boolean subjectFailed = difference.subject().hasFailed();
    Optional<Explanation> explanation = runExperiments(subjectFailed);
    // Dropping a foreign key also drops its actions, which may cause the subject's violation.
    return explanation.isEmpty() && subjectFailed ? runExperiments(false) : explanation;
  }

  private Optional<Explanation> runExperiments(boolean dropsConstraints) throws SQLException {
    for (int orderIndex = 0; orderIndex < ORDER_COUNT; orderIndex++) {
      try (Experiment experiment = createExperiment(orderIndex)) {
        Optional<Explanation> explanation = runExperiment(experiment, dropsConstraints);
        if (explanation.isPresent()) {
          return explanation;
        }
      }
    }
    return Optional.empty();
  }

  private Experiment createExperiment(int orderIndex) throws SQLException {
    return new Experiment(connection, schema, difference, orderIndex);
  }

  /** Relaxes each constraint that the reference reports, by dropping or by deferring it. */
  private Optional<Explanation> runExperiment(Experiment experiment, boolean dropsConstraints)
      throws SQLException {
    Difference.Effect subject = difference.subject();
    Difference.Effect effect = experiment.runStatement();
    if (effect.matchesEffect(subject)) {
      return Optional.of(Explanation.ROW_OR_TRIGGER_ORDER);
    }
    if (!difference.reference().hasFailed()) {
      return Optional.empty();
    }
    for (int count = 0;
        count < MAX_RELAXATION_COUNT && effect.outcome() instanceof Outcome.Failure failure;
        count++) {
      boolean deferred = !dropsConstraints && experiment.deferConstraint(failure.constraint());
      // RESTRICT ignores deferral. A constraint is dropped only if both systems refuse the
      // statement.
      if (!deferred && !(subject.hasFailed() && experiment.dropViolatedConstraint(failure))) {
        break;
      }
      effect = experiment.runStatement();
      if (effect.matchesEffect(subject)) {
        return Optional.of(
            subject.hasFailed()
                ? Explanation.SEVERAL_VIOLATIONS
                : Explanation.CHECK_BEFORE_CASCADE);
      }
    }
    return isCascadeBeforeRestrict(experiment, effect)
        ? Optional.of(Explanation.CASCADE_BEFORE_RESTRICT)
        : Optional.empty();
  }

  /** With DO UPDATE, one tuple may take a UNIQUE value that a later tuple's update frees. */
  private boolean isKeyFreedByLaterTuple() throws SQLException {
    if (!(difference.statement()
            instanceof TestStatement.Insert(String target, List<String> tuples, String clauses))
        || !clauses.contains("DO UPDATE")
        || !difference.reference().getStatus().equals(FailureKind.UNIQUE_VIOLATION)
        || difference.subject().hasFailed()) {
      return false;
    }
    try (Experiment experiment = createExperiment(0)) {
      var random = new SplittableRandom(0);
      for (int orderIndex = 0; orderIndex < ORDER_COUNT; orderIndex++) {
        var reordered =
            new TestStatement.Insert(target, Experiment.shuffleList(tuples, random), clauses);
        if (experiment.runStatement(reordered).matchesEffect(difference.subject())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Finds the violations that remain hidden because the first one cannot be dropped by itself. */
  private boolean isViolationOfOneRow() throws SQLException {
    if (!difference.reference().hasFailed() || !difference.subject().hasFailed()) {
      return false;
    }
    try (Experiment experiment = createExperiment(0)) {
      for (TestStatement statement : splitIntoRows(experiment)) {
        if (experiment.runStatement(statement).matchesEffect(difference.subject())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Omits an INSERT refused with 23503, where a row may lack its parent only when it is alone. */
  private List<? extends TestStatement> splitIntoRows(Experiment experiment) throws SQLException {
    return switch (difference.statement()) {
      case TestStatement.Insert(String target, List<String> tuples, String clauses)
          when !difference.subject().getStatus().equals(FailureKind.FOREIGN_KEY_VIOLATION) ->
          tuples.stream()
              .map(tuple -> new TestStatement.Insert(target, List.of(tuple), clauses))
              .toList();
      case TestStatement.Update(String table, String assignments, String condition, _) ->
          experiment.selectRows(table, condition).stream()
              .map(
                  row ->
                      new TestStatement.Update(
                          table, assignments, formatKeyCondition(schema.getTable(table), row), ""))
              .toList();
      default -> List.of();
    };
  }

  private static String formatKeyCondition(TableSpec table, ResultRow row) {
    List<ColumnSpec> key = table.getIdentifyingColumns();
    return "(" + ColumnSpec.joinNames(key) + ") = " + table.formatTuple(row, key);
  }

  private boolean isCascadeBeforeRestrict(Experiment experiment, Difference.Effect reference)
      throws SQLException {
    Contents after = reference.contents();
    if (!(difference.statement() instanceof TestStatement.Delete delete)
        || reference.hasFailed()
        || after == null) {
      return false;
    }
    List<ResultRow> targetRows = experiment.selectRows(delete.table(), delete.condition());
    return schema.foreignKeys().stream()
        .filter(key -> key.refusesDelete() && isNamedBySubject(key))
        .anyMatch(
            key ->
                hasReferenceToRemovedRow(
                    key, after, key.table().equals(delete.table()) ? targetRows : List.of()));
  }

  /** Returns whether the subject's error is the refusal of exactly this key. */
  private boolean isNamedBySubject(ForeignKeySpec key) {
    if (!(difference.subject().outcome() instanceof Outcome.Failure failure)) {
      return false;
    }
    return key.onDelete().equals(ForeignKeySpec.RESTRICT)
        ? failure.sqlState().equals(FailureKind.FOREIGN_KEY_VIOLATION)
            && failure.constraint().equals(key.name())
        : failure.sqlState().equals(FailureKind.NOT_NULL_VIOLATION)
            && failure.table().equals(key.table())
            && key.columns().stream().anyMatch(column -> column.name().equals(failure.column()));
  }

  /** Rows that the statement names itself do not count: PostgreSQL never lets them refuse it. */
  private boolean hasReferenceToRemovedRow(
      ForeignKeySpec key, Contents after, List<ResultRow> targetRows) {
    Set<ResultRow> removedKeys = listParentKeys(key, difference.contentsBefore());
    removedKeys.removeAll(listParentKeys(key, after));
    return difference.contentsBefore().getRows(key.table()).stream()
        .filter(row -> !targetRows.contains(row))
        .map(row -> schema.getTable(key.table()).projectRow(row, key.columns()))
        .anyMatch(
            reference -> !reference.values().contains(null) && removedKeys.contains(reference));
  }

  private Set<ResultRow> listParentKeys(ForeignKeySpec key, Contents contents) {
    return contents.getRows(key.parentTable()).stream()
        .map(row -> schema.getTable(key.parentTable()).projectRow(row, key.parentColumns()))
        .collect(Collectors.toCollection(HashSet::new));
  }
}
