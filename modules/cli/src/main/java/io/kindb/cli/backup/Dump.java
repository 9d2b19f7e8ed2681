package io.kindb.cli.backup;

import io.kindb.catalog.Table;
import io.kindb.sql.execution.CopyFrom;
import java.io.IOException;
import java.io.Writer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Writes a database as plain SQL. All rows are those of one snapshot, after the cascades that were
 * running at it. The schema is that of the snapshot too, whatever DDL runs meanwhile. Sequences are
 * read after the snapshot is taken, so none is behind a value in the dump.
 */
public final class Dump {
  private static final List<String> SESSION_SETTINGS =
      List.of(
          "SET client_encoding = 'UTF8'",
          "SET standard_conforming_strings = on",
          "SET statement_timeout = 0",
          "SET " + CopyFrom.OVERSIZED_ROWS_SETTING + " = on",
          "SET TimeZone = 'UTC'");

  private static final String OTHER_DATABASES_QUERY =
      "SELECT datname FROM pg_catalog.pg_database WHERE datname NOT IN (current_database(), 'postgres')";

  /** Gives false on a node of release 0.4.0. */
  private static final String CORRECTED_SEARCH_QUERY = "SELECT 'a'::tsquery = 'a:*'::tsquery";

  private final DumpSnapshotReader snapshot;
  private final Progress progress;
  private final SchemaReader schema;
  private final List<String> sequenceStatements;
  private final PendingDeletes pendingDeletes;
  private long rowCount;
  private long pendingDeleteRowCount;

  /** Takes the snapshot and searches its cascades. Nothing is written yet, so it can be retried. */
  private Dump(ConnectionSource source, Connection connection, Progress progress)
      throws SQLException, IOException, InterruptedException {
    this.progress = progress;
    snapshot = new DumpSnapshotReader(connection);
    sequenceStatements = SequenceValues.listStatements(snapshot, source);
    schema = new SchemaReader(snapshot);
    pendingDeletes = PendingDeletes.findDeletes(snapshot, schema.listReferences(), progress);
    rejectLostParents();
  }

  /**
   * A validated key with a parent that an incomplete table has lost would not restore. The error is
   * retried, because a cascade may remove the row through another key.
   */
  private void rejectLostParents() throws SQLException, IOException {
    var finder = new OrphanFinder(snapshot, progress);
    for (DumpReference reference : schema.listValidatedKeysToIncompleteTables()) {
      var hasOrphans = new AtomicBoolean();
      Set<String> removedKeys = pendingDeletes.getRemovedKeys(reference);
      finder.findOrphans(
          reference, key -> hasOrphans.compareAndSet(false, !removedKeys.contains(key)));
      if (hasOrphans.get()) {
        throw new SQLException(
            "%s has rows without a parent in %s. If that table has lost rows, drop the foreign keys to it. Otherwise give it a name that does not start with \"%s\""
                .formatted(
                    reference.child().name(),
                    reference.parent().name(),
                    Table.INCOMPLETE_NAME_PREFIX),
            "40001");
      }
    }
  }

  public static void writeDump(ConnectionSource source, Writer output, Consumer<String> log)
      throws SQLException, IOException, InterruptedException {
    var progress = new Progress(log);
    try (Connection connection = source.openConnection()) {
      Retries.runWithRetries(() -> startDump(source, connection, progress)).writeScript(output);
    }
  }

  private static Dump startDump(ConnectionSource source, Connection connection, Progress progress)
      throws SQLException, IOException, InterruptedException {
    try {
      return new Dump(source, connection, progress);
    } catch (SQLException exception) {
      progress.printStep("Abandoning this snapshot: %s", String.valueOf(exception.getMessage()));
      throw exception;
    }
  }

  private void writeScript(Writer output) throws SQLException, IOException {
    for (String name : snapshot.queryStrings(OTHER_DATABASES_QUERY)) {
      progress.printStep("The database %s is not in this dump: pass --database to dump it.", name);
    }
    if (snapshot.hasImport()) {
      progress.printStep(
          "The import is unfinished: the sequences lack their values, and a large transaction may be partial.");
    }
    output.write(DumpFormat.HEADER + "\n");
    if (snapshot.queryRows(CORRECTED_SEARCH_QUERY, row -> row.getBoolean(1)).getFirst()) {
      output.write(DumpFormat.TESTED_CHECKS + "\n");
    }
    writeStatements(output, SESSION_SETTINGS);
    writeStatements(output, schema.listStatementsBeforeRows());
    for (DumpTable table : schema.listTables()) {
      writeRows(output, table);
    }
    writeStatements(output, sequenceStatements);
    writeStatements(output, schema.listStatementsAfterRows());
    output.write("\n" + DumpFormat.FOOTER + "\n");
    output.flush();
    progress.printStep(
        "Dumped %,d rows, without %,d that running cascades delete.",
        rowCount, pendingDeleteRowCount);
  }

  private void writeRows(Writer output, DumpTable table) throws SQLException, IOException {
    String activity = "Dumping " + table.name();
    progress.printStep("%s", activity);
    writeStatements(output, List.of(table.formatCopyStatement()));
    Function<String, Optional<String>> filter = pendingDeletes.createRowFilter(table);
    snapshot.streamLines(
        table.name(),
        line -> {
          Optional<String> remainingLine = filter.apply(line);
          if (remainingLine.isPresent()) {
            output.append(remainingLine.get()).append('\n');
            rowCount++;
          } else {
            pendingDeleteRowCount++;
          }
          progress.addRows(activity, 1);
        });
    output.write(DumpFormat.END_OF_ROWS + "\n");
  }

  private static void writeStatements(Writer output, List<String> statements) throws IOException {
    output.write('\n');
    for (String statement : statements) {
      output.write(statement + ";\n");
    }
  }
}
