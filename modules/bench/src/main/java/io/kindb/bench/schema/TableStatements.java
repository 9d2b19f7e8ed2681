package io.kindb.bench.schema;

import java.util.ArrayList;
import java.util.List;

/**
 * The parameterized statements of the traffic mix for one table.
 *
 * <p>An update applies only to a row below the new revision. A duplicate that arrives after an
 * attempt with an unknown outcome therefore changes nothing.
 */
public final class TableStatements {
  /** The LIMIT of a list of children. */
  public static final int LIST_LIMIT = 20;

  private final TableDefinition definition;
  private final String tableName;
  private final String keyCondition;

  TableStatements(TableDefinition definition) {
    this.definition = definition;
    this.tableName = definition.table().getSqlName();
    this.keyCondition = buildCondition(definition.listKeyFields());
  }

  /** Returns the start of a query whose columns {@link TableMapping#decodeRow} reads. */
  String buildSelect() {
    return "SELECT %s, updated_at FROM %s"
        .formatted(definition.joinColumns(definition.listFields()), tableName);
  }

  public RowStatement buildSelectByKey() {
    return new RowStatement(buildSelect() + keyCondition, definition.listKeyFields());
  }

  /** Lists the newest rows that have the bound row's parent. */
  public RowStatement buildSelectByParent() {
    List<Field> fields = definition.listParentFields();
    return new RowStatement(
        buildSelect() + buildCondition(fields) + " ORDER BY id DESC LIMIT " + LIST_LIMIT, fields);
  }

  public RowStatement buildInsert() {
    List<Field> fields = definition.listFields();
    return new RowStatement(
        "INSERT INTO %s (%s, updated_at) VALUES (%snow())"
            .formatted(tableName, definition.joinColumns(fields), "?, ".repeat(fields.size())),
        fields);
  }

  public RowStatement buildUpdateBody() {
    return buildUpdate(List.of(Field.REVISION, Field.BODY));
  }

  public RowStatement buildUpdateParent() {
    return buildUpdate(List.of(Field.PARENT_ID, Field.REVISION, Field.BODY));
  }

  public RowStatement buildUpdateReference() {
    return buildUpdate(List.of(Field.REFERENCE_ID, Field.REVISION, Field.BODY));
  }

  /** Sets {@code updated_at} of the bound row's parent. */
  public RowStatement buildTouchParent() {
    var parent =
        new TableStatements(
            new TableDefinition(definition.dataset(), definition.table().getParent()));
    return new RowStatement(
        "UPDATE " + parent.tableName + " SET updated_at = now()" + parent.keyCondition,
        definition.listParentFields());
  }

  public RowStatement buildDelete() {
    return new RowStatement("DELETE FROM " + tableName + keyCondition, definition.listKeyFields());
  }

  private RowStatement buildUpdate(List<Field> assignedFields) {
    var parameters = new ArrayList<>(assignedFields);
    parameters.addAll(definition.listKeyFields());
    parameters.add(Field.REVISION);
    return new RowStatement(
        "UPDATE %s SET %s, updated_at = now()%s AND revision < ?"
            .formatted(
                tableName, definition.joinColumns(assignedFields, " = ?", ", "), keyCondition),
        parameters);
  }

  private String buildCondition(List<Field> fields) {
    return " WHERE " + definition.joinColumns(fields, " = ?", " AND ");
  }
}
