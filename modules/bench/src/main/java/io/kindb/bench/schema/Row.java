package io.kindb.bench.schema;

/**
 * A row as the model sees it. Ids are local to the workspace, unique across its tables and
 * ascending in order of creation. The row's text is a function of its id and revision.
 *
 * @param parentId {@link #NONE} for the workspace row
 * @param referenceId {@link #NONE} for NULL and for tables without a reference edge
 */
public record Row(Table table, int id, int parentId, int referenceId, int revision) {
  public static final int NONE = 0;

  /** Returns the next revision of this row, with the given foreign keys. */
  public Row createRevision(int newParentId, int newReferenceId) {
    return new Row(table, id, newParentId, newReferenceId, revision + 1);
  }

  public Row clearReference() {
    return new Row(table, id, parentId, NONE, revision);
  }
}
