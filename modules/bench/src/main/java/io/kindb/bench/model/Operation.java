package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.TableStatements;
import java.util.List;

/** What one request does, with the model's state at its start where a check needs that. */
public sealed interface Operation {
  /** Returns the row whose values are the statement's parameters. */
  Row row();

  /** An operation that returns rows. */
  sealed interface Read extends Operation {}

  /** An operation that changes {@link #row}. */
  sealed interface Write extends Operation {}

  record ReadByKey(Row row) implements Read {}

  /**
   * Lists the newest rows that have the table and the parent of {@code row}.
   *
   * @param newestRows up to {@link #CAPTURE_LIMIT} of them, newest first
   */
  record ListSiblings(Row row, List<Row> newestRows) implements Read {
    /** Exceeds the statement's LIMIT, because concurrent deletes expose older rows. */
    public static final int CAPTURE_LIMIT = 2 * TableStatements.LIST_LIMIT;
  }

  record Insert(Row row) implements Write {}

  record Update(Row previousRow, Row row) implements Write {
    public boolean changesParent() {
      return row.parentId() != previousRow.parentId();
    }

    public boolean changesReference() {
      return row.referenceId() != previousRow.referenceId();
    }
  }

  /**
   * @param blocked whether a RESTRICT or NO ACTION reference existed at the start
   */
  record Delete(Row row, boolean blocked) implements Write {}
}
