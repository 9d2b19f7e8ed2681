package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.DdlCommand.Truncate;
import io.kindb.sql.ast.QualifiedName;
import java.util.ArrayDeque;

/** Binds TRUNCATE. The truncated tables must include every table that references one of them. */
final class TruncateCommand {
  private final CatalogDraft draft;

  TruncateCommand(CatalogDraft draft) {
    this.draft = draft;
  }

  void truncateTables(Truncate command) {
    var pendingTables = new ArrayDeque<Table>();
    for (QualifiedName name : command.tables()) {
      Table table = draft.resolveTable(name);
      if (draft.truncateTable(table.id())) {
        pendingTables.add(table);
      }
    }
    while (!pendingTables.isEmpty()) {
      Table table = pendingTables.remove();
      PublicationCommands.recordTruncation(draft, table);
      if (command.restartIdentity()) {
        restartSequences(table);
      }
      for (ForeignKey key : draft.getForeignKeys()) {
        if (key.parentTableId() == table.id() && draft.truncateTable(key.childTableId())) {
          Table child = draft.getTable(key.childTableId());
          reportReference(child, table, command.cascade());
          pendingTables.add(child);
        }
      }
    }
  }

  private void reportReference(Table child, Table parent, boolean cascade) {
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
    draft.addNotice(
        new SqlException(
            SqlState.SUCCESSFUL_COMPLETION,
            "truncate cascades to table \"%s\"".formatted(child.name())));
  }

  /** A sequence restarts under a new id, which also voids the blocks that nodes have reserved. */
  private void restartSequences(Table table) {
    for (Column column : table.columns()) {
      if (column.sequenceId() != 0) {
        Sequence sequence = draft.getSequence(column.sequenceId());
        int newId = draft.allocateId();
        draft.removeSequence(sequence.id());
        draft.putSequence(SequenceCommands.copySequence(sequence, newId, sequence.name()));
        draft.editColumn(table.id(), column.id(), builder -> builder.sequenceId = newId);
      }
    }
  }
}
