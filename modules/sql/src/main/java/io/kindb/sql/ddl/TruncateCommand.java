package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.DdlCommand.Truncate;
import io.kindb.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Binds TRUNCATE. The truncated tables must include every table that references one of them. */
final class TruncateCommand {
  private final CatalogDraft draft;

  TruncateCommand(CatalogDraft draft) {
    this.draft = draft;
  }

  void truncateTables(Truncate command) {
    var notices = new ArrayList<SqlException>();
    List<Table> tables = listTables(command, notices);
    if (!command.skipsTriggers() && tables.stream().anyMatch(TruncateCommand::hasTriggers)) {
      throw new TruncateTriggersException(
          tables.stream()
              .map(table -> new QualifiedName(table.namespace().schemaName(), table.name()))
              .toList());
    }
    notices.forEach(draft::addNotice);
    for (Table table : tables) {
      PublicationCommands.recordTruncation(draft, table);
      if (command.restartIdentity()) {
        restartSequences(table);
      }
    }
  }

  /** Marks the tables as truncated, and returns the named ones before those that reference them. */
  private List<Table> listTables(Truncate command, List<SqlException> notices) {
    var tables = new ArrayList<Table>();
    for (QualifiedName name : command.tables()) {
      Table table = draft.resolveTable(name);
      if (draft.truncateTable(table.id())) {
        tables.add(table);
      }
    }
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      for (ForeignKey key : draft.getForeignKeys()) {
        if (key.parentTableId() == table.id() && draft.truncateTable(key.childTableId())) {
          Table child = draft.getTable(key.childTableId());
          notices.add(describeReference(child, table, command.cascade()));
          tables.add(child);
        }
      }
    }
    return tables;
  }

  private static boolean hasTriggers(Table table) {
    return !Trigger.selectTriggers(table, Trigger.Event.TRUNCATE, Set.of()).isEmpty();
  }

  /** Returns the notice for a table that CASCADE adds, or throws without it. */
  private static SqlException describeReference(Table child, Table parent, boolean cascade) {
    if (!cascade) {
      throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot truncate a table referenced in a foreign key constraint")
          .withField(
              SqlException.Field.DETAIL,
              "Table \"%s\" references \"%s\".".formatted(child.name(), parent.name()))
          .withField(
              SqlException.Field.HINT,
              "Truncate table \"%s\" at the same time, or use TRUNCATE ... CASCADE."
                  .formatted(child.name()));
    }
    return new SqlException(
        SqlState.SUCCESSFUL_COMPLETION,
        "truncate cascades to table \"%s\"".formatted(child.name()));
  }

  private void restartSequences(Table table) {
    for (Column column : table.columns()) {
      if (column.sequenceId() != 0) {
        Sequence sequence = draft.getSequence(column.sequenceId());
        new SequenceCommands(draft).restartSequence(sequence, sequence.start());
      }
    }
  }
}
