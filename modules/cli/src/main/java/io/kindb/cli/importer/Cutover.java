package io.kindb.cli.importer;

import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * All steps of a finish that can fail. None of them is irreversible, so the import can keep
 * following after a refusal.
 */
record Cutover(
    ImportSource source,
    SourceFollower follower,
    TargetDatabase target,
    ControlTables control,
    Consumer<String> progressListener) {
  /** A write in this time after the drain shows that the source's clients have not stopped. */
  private static final Duration QUIET_PERIOD = Duration.ofMillis(500);

  private static final String ABANDONED_MESSAGE = "the command has lost its session. Finish again";

  /** Returns why the source's slot must stay, or nothing if it can be dropped at once. */
  Optional<String> findRefusal(ControlTables.Request request)
      throws SQLException, InterruptedException {
    if (control.isAbandoned(request)) {
      return Optional.of(ABANDONED_MESSAGE);
    }
    follower.followUntil(source.writeMarker());
    long drainedEditCount = follower.getEditCount();
    Thread.sleep(QUIET_PERIOD);
    Optional<String> writer = findWriter(drainedEditCount);
    if (writer.isPresent()) {
      return writer;
    }
    source.checkSchema();
    follower.checkSlot();
    Optional<String> problem = findDifference();
    if (problem.isEmpty()) {
      problem = createReverseSlot(Objects.requireNonNullElse(request.reverseSlotName(), ""));
    }
    // A writer also explains a difference.
    writer = findWriter(drainedEditCount);
    if (writer.isPresent() || problem.isPresent()) {
      return writer.isPresent() ? writer : problem;
    }
    source.checkSchema();
    follower.checkSlot();
    copySequenceValues(source.getSession(), control.session());
    return control.isAbandoned(request) ? Optional.of(ABANDONED_MESSAGE) : Optional.empty();
  }

  private Optional<String> findWriter(long drainedEditCount)
      throws SQLException, InterruptedException {
    Optional<String> openWriter = source.findOpenWriter();
    follower.followUntil(source.writeMarker());
    long editCount = follower.getEditCount() - drainedEditCount;
    return (editCount > 0
            ? Optional.of("%,d rows changed after the drain".formatted(editCount))
            : openWriter)
        .map(Cutover::formatWriterError);
  }

  static String formatWriterError(String evidence) {
    return "the source is still being written: %s. Stop its writers and finish again"
        .formatted(evidence);
  }

  /**
   * The stream lacks the values of generated columns. It proves nothing about any row if the source
   * has restarted, since that may have been from older files, or fails {@link SourceHistory}.
   */
  private Optional<String> findDifference() throws SQLException, InterruptedException {
    boolean isVerified =
        control.findVerifiedStartTime().equals(Optional.of(source.readStartTime()));
    progressListener.accept(
        isVerified
            ? "checking generated columns and constraints"
            : "comparing all rows, since the source may have been restored");
    try (var comparer = TableComparer.open(target)) {
      return findDifference(
          source, control.session(), comparer, /* comparesAllTables= */ !isVerified);
    } finally {
      progressListener.accept("");
    }
  }

  /** Describes the rows that differ or violate a constraint, if neither side is written. */
  static Optional<String> findDifference(
      ImportSource source, SqlSession target, TableComparer comparer, boolean comparesAllTables)
      throws SQLException, InterruptedException {
    TargetColumns columns = TargetColumns.readColumns(target);
    List<SourceTable> tables =
        source.listTables().stream()
            .map(columns::selectImportedColumns)
            .filter(table -> comparesAllTables || table.hasGeneratedColumn())
            .toList();
    if (!tables.isEmpty()) {
      try (SourceSlot.SourceSnapshot snapshot = source.getSlot().exportCurrentSnapshot()) {
        ControlTables.Reply comparison = comparer.compareTables(snapshot, tables);
        if (!comparison.succeeded()) {
          return Optional.of(comparison.text());
        }
      }
    }
    List<String> violations = ConstraintScans.listViolations(source, target, columns);
    return violations.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "these values are not valid in KinDB. Correct them in the source, and finish again:\n  "
                + String.join("\n  ", violations));
  }

  private Optional<String> createReverseSlot(String name) {
    try {
      ReverseSlot.createSlot(control.session(), name);
      return Optional.empty();
    } catch (SQLException exception) {
      return Optional.of("cannot create the reverse slot: " + exception.getMessage());
    }
  }

  static void copySequenceValues(SqlSession source, SqlSession target) throws SQLException {
    for (String name :
        target.queryStrings(
            "SELECT quote_ident(schema_name) || '.' || quote_ident(sequence_name) FROM kindb.sequences")) {
      target.updateRows(
          "SELECT setval(?::regclass, ?, ?)",
          source
              .queryRows(
                  "SELECT last_value, is_called FROM " + name,
                  row -> new Object[] {name, row.getLong(1), row.getBoolean(2)})
              .getFirst());
    }
  }
}
