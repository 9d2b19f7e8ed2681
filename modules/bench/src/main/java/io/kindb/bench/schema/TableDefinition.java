package io.kindb.bench.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The columns, keys and indexes of one table in one layout. */
record TableDefinition(Dataset dataset, Table table) {
  /** Returns the columns other than {@code updated_at}, in table order. */
  List<Field> listFields() {
    var fields = new ArrayList<>(listKeyFields());
    if (table != Table.WORKSPACES && listParentFields().contains(Field.PARENT_ID)) {
      fields.add(Field.PARENT_ID);
    }
    if (dataset.hasReference(table)) {
      fields.add(Field.REFERENCE_ID);
    }
    fields.addAll(List.of(Field.REVISION, Field.BODY));
    return fields;
  }

  List<Field> listKeyFields() {
    return listIdentifyingFields(table, Field.ID);
  }

  List<Field> listParentFields() {
    return listIdentifyingFields(table.getParent(), Field.PARENT_ID);
  }

  /** Returns the columns that identify a row of {@code target} whose id is in {@code idField}. */
  private List<Field> listIdentifyingFields(Table target, Field idField) {
    return switch (dataset.layout()) {
      case SCATTERED -> List.of(idField);
      case TENANT ->
          target == Table.WORKSPACES
              ? List.of(Field.WORKSPACE_UUID)
              : List.of(Field.WORKSPACE_UUID, idField);
    };
  }

  String getColumnName(Field field) {
    return switch (field) {
      case WORKSPACE_UUID -> table == Table.WORKSPACES ? "id" : "workspace_id";
      case ID -> "id";
      case PARENT_ID -> table.getParentColumn();
      case REFERENCE_ID -> table.getReferenceColumn();
      case REVISION -> "revision";
      case BODY -> "body";
    };
  }

  /** Joins the column names with {@code separator}, each followed by {@code suffix}. */
  String joinColumns(List<Field> fields, String suffix, String separator) {
    return fields.stream()
        .map(field -> getColumnName(field) + suffix)
        .collect(Collectors.joining(separator));
  }

  String joinColumns(List<Field> fields) {
    return joinColumns(fields, "", ", ");
  }

  /** Returns CREATE TABLE, then CREATE INDEX for each foreign key that the primary key lacks. */
  List<String> buildCreateStatements() {
    var elements = new ArrayList<String>();
    listFields().forEach(field -> elements.add(getColumnName(field) + " " + getColumnType(field)));
    elements.add("updated_at timestamptz NOT NULL");
    elements.add("PRIMARY KEY (" + joinColumns(listKeyFields()) + ")");
    var statements = new ArrayList<String>();
    if (table != Table.WORKSPACES) {
      String action = table.restrictsParent() ? "RESTRICT" : "CASCADE";
      elements.add(buildForeignKey(listParentFields(), table.getParent(), action));
      if (listParentFields().contains(Field.PARENT_ID)) {
        statements.add(buildCreateIndex(listParentFields()));
      }
    }
    if (dataset.hasReference(table)) {
      Table target = table.hasBlockingReference() ? Table.COMMENTS : Table.USERS;
      List<Field> fields = listIdentifyingFields(target, Field.REFERENCE_ID);
      elements.add(buildForeignKey(fields, target, getReferenceAction()));
      statements.add(buildCreateIndex(fields));
    }
    statements.addFirst(
        "CREATE TABLE %s (%s)".formatted(table.getSqlName(), String.join(", ", elements)));
    return statements;
  }

  private String getReferenceAction() {
    if (table.hasBlockingReference()) {
      return "NO ACTION";
    }
    return switch (dataset.layout()) {
      case SCATTERED -> "SET NULL";
      case TENANT -> "SET NULL (" + table.getReferenceColumn() + ")";
    };
  }

  private static String getColumnType(Field field) {
    return switch (field) {
      case WORKSPACE_UUID -> "uuid NOT NULL";
      case ID, PARENT_ID -> "bigint NOT NULL";
      case REFERENCE_ID -> "bigint";
      case REVISION -> "integer NOT NULL";
      case BODY -> "text NOT NULL";
    };
  }

  private String buildForeignKey(List<Field> fields, Table target, String action) {
    var targetDefinition = new TableDefinition(dataset, target);
    return "CONSTRAINT %s_fkey FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s"
        .formatted(
            buildEdgeName(fields),
            joinColumns(fields),
            target.getSqlName(),
            targetDefinition.joinColumns(targetDefinition.listKeyFields()),
            action);
  }

  private String buildCreateIndex(List<Field> fields) {
    return "CREATE INDEX %s_idx ON %s (%s)"
        .formatted(buildEdgeName(fields), table.getSqlName(), joinColumns(fields));
  }

  private String buildEdgeName(List<Field> fields) {
    return table.getSqlName() + "_" + getColumnName(fields.getLast());
  }
}
