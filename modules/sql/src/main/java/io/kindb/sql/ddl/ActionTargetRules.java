package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a foreign key whose action would have to evaluate a generated column in a cascade step
 * (I9), or would bypass a domain. As in {@link SetNullRules}, the keys and columns of both catalogs
 * count, since they coexist during a rollout.
 */
final class ActionTargetRules {
  private ActionTargetRules() {}

  static void checkChange(Catalog base, Catalog target) {
    Map<Integer, List<Table>> tablesById =
        Stream.concat(target.tables().stream(), base.tables().stream())
            .filter(
                table ->
                    table.columns().stream()
                        .anyMatch(column -> column.generation() != null || column.domain() != null))
            .collect(Collectors.groupingBy(Table::id));
    for (Catalog catalog : List.of(target, base)) {
      for (ForeignKey key : catalog.foreignKeys()) {
        tablesById
            .getOrDefault(key.childTableId(), List.of())
            .forEach(child -> checkChild(key, child));
        tablesById
            .getOrDefault(key.parentTableId(), List.of())
            .forEach(parent -> checkNotGenerated(parent, key.parentColumnIds()));
      }
    }
    target.foreignKeys().stream()
        .filter(
            key ->
                key.onUpdate() == ReferentialAction.CASCADE
                    && tablesById.containsKey(key.childTableId()))
        .forEach(
            key ->
                checkCascadedDomains(
                    key,
                    getTable(target, key.childTableId()),
                    getTable(target, key.parentTableId())));
  }

  private static void checkChild(ForeignKey key, Table child) {
    checkNotGenerated(child, key.childColumnIds());
    for (int columnId : key.childColumnIds()) {
      if (columnId >= child.columns().size()) {
        continue;
      }
      boolean isNulledByDelete =
          key.onDelete() == ReferentialAction.SET_NULL && key.nulledColumnIds().contains(columnId);
      if (isNulledByDelete && !GeneratedColumns.listReaders(child, columnId).isEmpty()) {
        throw createError(
            "ON DELETE SET NULL on a column that a generated column reads", key, child);
      }
      Domain domain = child.columns().get(columnId).domain();
      if ((isNulledByDelete || key.onUpdate() == ReferentialAction.SET_NULL)
          && domain != null
          && !acceptsNull(domain)) {
        throw createError("SET NULL on a column whose domain may refuse NULL", key, child);
      }
    }
  }

  /**
   * A dump finds the rows of running cascades by their references, and COPY omits generated
   * columns.
   */
  private static void checkNotGenerated(Table table, List<Integer> columnIds) {
    if (table.columns().stream()
        .anyMatch(column -> column.generation() != null && columnIds.contains(column.id()))) {
      throw SqlException.createUnsupported("a foreign key from or to a generated column");
    }
  }

  private static boolean acceptsNull(Domain domain) {
    ExpressionBinder binder =
        BoundIndex.createBinder(
            BoundIndex.FUNCTIONS,
            List.of(Column.createPlain(0, Domain.VALUE_NAME, domain.baseType())),
            0);
    try {
      return !domain.notNull()
          && domain.checks().stream()
              .map(
                  check ->
                      binder.bindCondition(SqlParser.parseExpression(check.expression()), "CHECK"))
              .allMatch(
                  condition ->
                      ImmutableExpressions.isImmutable(condition)
                          && !Boolean.FALSE.equals(
                              ImmutableExpressions.evaluate(condition, new Object[1])));
    } catch (SqlException _) {
      return false;
    }
  }

  /** A value of the parent's column satisfies the child's domain if it has the same one. */
  private static void checkCascadedDomains(ForeignKey key, Table child, Table parent) {
    for (int index = 0; index < key.childColumnIds().size(); index++) {
      Domain domain = child.columns().get(key.childColumnIds().get(index)).domain();
      if (domain != null
          && domain.hasConstraints()
          && !domain.equals(parent.columns().get(key.parentColumnIds().get(index)).domain())) {
        throw createError(
            "ON UPDATE CASCADE into a column whose domain the referenced column lacks", key, child);
      }
    }
  }

  private static Table getTable(Catalog catalog, int tableId) {
    return catalog.tables().stream()
        .filter(table -> table.id() == tableId)
        .findFirst()
        .orElseThrow();
  }

  private static SqlException createError(String feature, ForeignKey key, Table child) {
    return SqlException.createUnsupported(feature)
        .withField(
            SqlException.Field.DETAIL,
            "It concerns constraint \"%s\" on table \"%s\".".formatted(key.name(), child.name()));
  }
}
