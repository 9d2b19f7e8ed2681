package io.kindb.bench.schema;

import it.unimi.dsi.fastutil.ints.IntList;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/** Converts the rows of one table to COPY text and from query results. Immutable. */
public final class TableMapping {
  private static final String LOAD_TIMESTAMP = "2025-01-01 00:00:00+00";

  /** A decoded row and the workspace index that its id names. */
  public record LocatedRow(int workspaceIndex, Row row) {}

  private final TableDefinition definition;
  private final Table table;
  private final List<Field> fields;

  // One-based result columns; zero if the table lacks the field.
  private final int uuidColumn;
  private final int idColumn;
  private final int parentColumn;
  private final int referenceColumn;
  private final int revisionColumn;

  TableMapping(TableDefinition definition) {
    this.definition = definition;
    this.table = definition.table();
    this.fields = definition.listFields();
    this.uuidColumn = fields.indexOf(Field.WORKSPACE_UUID) + 1;
    this.idColumn = fields.indexOf(Field.ID) + 1;
    this.parentColumn = fields.indexOf(Field.PARENT_ID) + 1;
    this.referenceColumn = fields.indexOf(Field.REFERENCE_ID) + 1;
    this.revisionColumn = fields.indexOf(Field.REVISION) + 1;
  }

  public Table getTable() {
    return table;
  }

  public TableStatements getStatements() {
    return new TableStatements(definition);
  }

  /** Returns a query for {@code range} of {@code share}. It may return other workspace rows too. */
  public String buildScan(Share share, IdRange range) {
    var conditions = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    if (!range.equals(IdRange.ALL)) {
      conditions.add(range.buildCondition());
    }
    if (share.count() > 1 && idColumn != 0) {
      conditions.add(
          "%s %% %d = %d".formatted(WorkspaceKey.INDEX_EXPRESSION, share.count(), share.index()));
    }
    return getStatements().buildSelect() + conditions;
  }

  /** Returns a query that counts which of one workspace's rows exist, by their primary keys. */
  public String buildCount(WorkspaceKey key, IntList localIds) {
    var conditions = new StringJoiner(" AND ");
    if (uuidColumn != 0) {
      conditions.add(definition.getColumnName(Field.WORKSPACE_UUID) + " = '" + key.toUuid() + "'");
    }
    if (idColumn != 0) {
      var ids = new StringJoiner(",", "id = ANY ('{", "}'::bigint[])");
      localIds.intStream().forEach(id -> ids.add(Long.toString(key.toDatabaseId(id))));
      conditions.add(ids.toString());
    }
    return "SELECT count(*) FROM " + table.getSqlName() + " WHERE " + conditions;
  }

  /** Returns the text of the last primary-key column of {@code row}, which identifies it. */
  public String formatId(WorkspaceKey key, Row row) {
    return idColumn == 0 ? key.toUuid().toString() : Long.toString(key.toDatabaseId(row.id()));
  }

  public String buildCopy() {
    return "COPY %s (%s, updated_at) FROM STDIN"
        .formatted(table.getSqlName(), definition.joinColumns(fields));
  }

  /** Appends one line of input for {@link #buildCopy}. */
  public void appendCopyLine(StringBuilder output, WorkspaceKey key, Row row) {
    long databaseId = key.toDatabaseId(row.id());
    for (Field field : fields) {
      switch (field) {
        case WORKSPACE_UUID -> output.append(key.toUuid());
        case ID -> output.append(databaseId);
        case PARENT_ID -> output.append(key.toDatabaseId(row.parentId()));
        case REFERENCE_ID ->
            output.append(
                row.referenceId() == Row.NONE ? "\\N" : key.toDatabaseId(row.referenceId()));
        case REVISION -> output.append(row.revision());
        case BODY -> output.append(RowBodies.getBody(databaseId, row.revision()));
      }
      output.append('\t');
    }
    output.append(LOAD_TIMESTAMP).append('\n');
  }

  /**
   * Reads the current row of {@code result}.
   *
   * @throws MalformedRowException if its text is wrong or its keys name different workspaces
   */
  public LocatedRow decodeRow(ResultSet result) throws SQLException {
    long databaseId = readId(result, idColumn);
    int parentId =
        table == Table.WORKSPACES ? Row.NONE : toLocalId(databaseId, readId(result, parentColumn));
    long reference = referenceColumn == 0 ? 0 : result.getLong(referenceColumn);
    int referenceId = reference == 0 ? Row.NONE : toLocalId(databaseId, reference);
    int revision = result.getInt(revisionColumn);
    String body = result.getString(revisionColumn + 1);
    if (!RowBodies.getBody(databaseId, revision).equals(body)) {
      throw new MalformedRowException(
          table,
          databaseId,
          "has body='%s', which is wrong for revision=%d".formatted(body, revision));
    }
    return new LocatedRow(
        WorkspaceKey.extractIndex(databaseId),
        new Row(table, WorkspaceKey.extractLocalId(databaseId), parentId, referenceId, revision));
  }

  /** Reads a bigint id. If {@code column} is zero, the id is that of the workspace's uuid. */
  private long readId(ResultSet result, int column) throws SQLException {
    return column == 0
        ? result.getObject(uuidColumn, UUID.class).getLeastSignificantBits()
        : result.getLong(column);
  }

  private int toLocalId(long databaseId, long referencedId) throws MalformedRowException {
    if (WorkspaceKey.extractIndex(referencedId) != WorkspaceKey.extractIndex(databaseId)) {
      throw new MalformedRowException(
          table, databaseId, "references id=" + referencedId + ", which is outside its workspace");
    }
    return WorkspaceKey.extractLocalId(referencedId);
  }
}
