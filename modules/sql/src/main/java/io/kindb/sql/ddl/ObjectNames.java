package io.kindb.sql.ddl;

import io.kindb.catalog.Table;
import io.kindb.sql.ast.ColumnNames;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.SelectItem;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;

/** Chooses the names of indexes, constraints and sequences as PostgreSQL does. */
public final class ObjectNames {
  private ObjectNames() {}

  /** Returns a name such as {@code tasks_id_seq} that no relation has. */
  static String chooseRelationName(
      CatalogDraft draft, Table table, List<String> columnNames, String label) {
    return chooseName(table, columnNames, label, name -> isRelationName(draft, table, name));
  }

  /** Returns a name such as {@code tasks_project_id_fkey} that no constraint of any table has. */
  static String chooseConstraintName(
      CatalogDraft draft, Table table, List<String> columnNames, String label) {
    return chooseName(table, columnNames, label, name -> isConstraintName(draft, table, name));
  }

  /** Returns a name for a PRIMARY KEY or UNIQUE constraint, which also names its index. */
  static String chooseKeyName(
      CatalogDraft draft, Table table, List<String> columnNames, String label) {
    return chooseName(
        table,
        columnNames,
        label,
        name -> isRelationName(draft, table, name) || isConstraintName(draft, table, name));
  }

  /** Returns the distinct names of an index's columns: that of a column or function, or "expr". */
  public static List<String> deriveKeyNames(List<Expression> parts) {
    var names = new LinkedHashSet<String>();
    for (Expression part : parts) {
      String name =
          ColumnNames.deriveName(new SelectItem(part, null), _ -> ColumnNames.UNNAMED)
              .replace(ColumnNames.UNNAMED, "expr");
      for (int suffix = 0; !names.add(suffix == 0 ? name : name + suffix); ) {
        suffix++;
      }
    }
    return List.copyOf(names);
  }

  private static String chooseName(
      Table table, List<String> columnNames, String label, Predicate<String> isInUse) {
    String name = joinNameParts(table.name(), String.join("_", columnNames), label);
    for (int suffix = 1; isInUse.test(name); suffix++) {
      name = joinNameParts(table.name(), String.join("_", columnNames), label + suffix);
    }
    return name;
  }

  /** Joins the parts with underscores, shortening the longer of the first two until they fit. */
  private static String joinNameParts(String tablePart, String columnPart, String label) {
    int availableBytes =
        Identifiers.MAX_LENGTH_BYTES - label.length() - (columnPart.isEmpty() ? 1 : 2);
    int tableBytes = tablePart.getBytes(StandardCharsets.UTF_8).length;
    int columnBytes = columnPart.getBytes(StandardCharsets.UTF_8).length;
    while (tableBytes + columnBytes > availableBytes) {
      if (tableBytes > columnBytes) {
        tableBytes--;
      } else {
        columnBytes--;
      }
    }
    String middle = columnPart.isEmpty() ? "" : "_" + Utf8.truncateText(columnPart, columnBytes);
    return Utf8.truncateText(tablePart, tableBytes) + middle + "_" + label;
  }

  private static boolean isRelationName(CatalogDraft draft, Table table, String name) {
    return draft.findRelation(CatalogRelation.qualifyName(table.namespace(), name)) != null;
  }

  private static boolean isConstraintName(CatalogDraft draft, Table table, String name) {
    return CatalogConstraint.streamConstraints(draft.getCatalog())
        .anyMatch(
            constraint ->
                constraint.getName().equals(name)
                    && constraint.table().namespace().equals(table.namespace()));
  }
}
