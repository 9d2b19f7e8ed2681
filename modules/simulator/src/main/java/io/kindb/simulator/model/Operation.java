package io.kindb.simulator.model;

import java.util.List;

/** What a client asked for. A {@code tag} is a unique value that identifies one write. */
public sealed interface Operation {
  /** An operation on one row that reports whether it changed the row. */
  sealed interface Write extends Operation {
    int row();
  }

  record Insert(int row, long tag, List<Integer> parents) implements Write {}

  /** An insert with ON CONFLICT DO NOTHING, which reports no row if the key is taken. */
  record InsertIfAbsent(Insert insert) implements Write {
    @Override
    public int row() {
      return insert.row();
    }
  }

  /** With {@code setsId}, a row whose referenced key is UNIQUE also gets a new primary key. */
  record SetTag(int row, long tag, boolean setsId) implements Write {}

  record SetReference(int row, long tag, int slot, int parent) implements Write {}

  record Delete(int row) implements Write {}

  /** One statement of a transaction that deleted all these rows of one table. */
  record DeleteRows(List<Integer> rows) implements Write {
    @Override
    public int row() {
      return rows.getFirst();
    }
  }

  /** Writes that all changed their row and were then committed together. */
  record Transaction(List<Write> writes) implements Operation {}

  record ReadRow(int row) implements Operation {}

  record ListChildren(int column, int parent) implements Operation {}

  /** Adds, drops or changes the foreign key of a reference column. */
  record SetAction(int column, Action action) implements Operation {}

  /** The client has seen that no cascade is running. */
  record ObserveNoCascades() implements Operation {}
}
