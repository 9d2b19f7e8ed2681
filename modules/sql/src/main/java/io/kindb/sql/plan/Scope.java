package io.kindb.sql.plan;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that the expressions of one clause can name.
 *
 * @param relations the FROM items, for qualified names
 * @param columns the columns for unqualified names, in the order of {@code *}
 */
record Scope(Environment environment, List<Relation> relations, List<OutputColumn> columns) {
  /** A FROM item under its name or alias. */
  record Relation(String name, List<OutputColumn> columns) {}

  static Scope createEmpty(Environment environment) {
    return new Scope(environment, List.of(), List.of());
  }

  static Scope createForRelation(Environment environment, String name, List<OutputColumn> columns) {
    return new Scope(environment, List.of(new Relation(name, columns)), columns);
  }

  /** Applies an alias's column names to the first of {@code columns}. */
  static List<OutputColumn> renameColumns(
      String relationName, List<OutputColumn> columns, List<String> names) {
    if (names.size() > columns.size()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(relationName, columns.size(), names.size()));
    }
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                index < names.size()
                    ? columns.get(index).withName(names.get(index))
                    : columns.get(index))
        .toList();
  }

  /** Returns the scope that has the items of this one, followed by those of {@code other}. */
  Scope combine(Scope other) {
    for (Relation relation : other.relations) {
      if (findRelation(relation.name) != null) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "table name \"" + relation.name + "\" specified more than once");
      }
    }
    return new Scope(
        environment,
        Stream.concat(relations.stream(), other.relations.stream()).toList(),
        Stream.concat(columns.stream(), other.columns.stream()).toList());
  }

  OutputColumn resolveColumn(Expression.ColumnReference reference) {
    OutputColumn column = findColumn(reference);
    if (column != null) {
      return column;
    }
    if (reference.table() != null) {
      throw createMissingRelationError(reference.table());
    }
    if (findRelation(reference.name()) != null) {
      throw SqlException.createUnsupported("a reference to a whole row");
    }
    throw new SqlException(
        SqlState.UNDEFINED_COLUMN, "column \"" + reference.name() + "\" does not exist");
  }

  /** Resolves {@code reference} here or in an enclosing query, or returns null. */
  @Nullable OutputColumn findColumn(Expression.ColumnReference reference) {
    Relation relation = reference.table() == null ? null : findRelation(reference.table().name());
    if (reference.table() == null) {
      OutputColumn column = findUniqueColumn(columns, reference.name());
      if (column != null) {
        return column;
      }
    } else if (relation != null) {
      OutputColumn column = findUniqueColumn(relation.columns, reference.name());
      if (column == null) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column " + relation.name + "." + reference.name() + " does not exist");
      }
      return column;
    }
    return environment.correlation() == null
        ? null
        : environment.correlation().findColumn(reference);
  }

  List<OutputColumn> expandStar(Expression.Star star) {
    if (star.table() == null) {
      if (relations.isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
      }
      return columns;
    }
    Relation relation = findRelation(star.table().name());
    if (relation == null) {
      throw createMissingRelationError(star.table());
    }
    return relation.columns;
  }

  static @Nullable OutputColumn findUniqueColumn(List<OutputColumn> candidates, String name) {
    List<OutputColumn> matches =
        candidates.stream().filter(column -> column.name().equals(name)).toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name + "\" is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private @Nullable Relation findRelation(String name) {
    return relations.stream()
        .filter(relation -> relation.name.equals(name))
        .findFirst()
        .orElse(null);
  }

  private static SqlException createMissingRelationError(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name.name() + "\"");
  }
}
