package io.kindb.sql.bind;

import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.expression.BoundCase;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.RowValues;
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
  /**
   * The schema of a FROM item.
   *
   * @param schemaName null if the item is neither a stored table nor a view
   * @param qualifier the schema that may precede its name: null unless it is a relation without an
   *     alias
   * @param hasRowType whether its rows have the type of a relation, and not {@code record}
   */
  record Origin(@Nullable String schemaName, @Nullable String qualifier, boolean hasRowType) {
    static final Origin NONE = new Origin(null, null, false);

    static Origin of(NamespaceKey namespace, boolean hasAlias) {
      return new Origin(namespace.schemaName(), hasAlias ? null : namespace.schemaName(), true);
    }
  }

  /**
   * A FROM item under its name or alias.
   *
   * @param fieldNames those of its whole row, which an alias does not change for a named row type
   * @param unsupportedNames columns that it has in PostgreSQL, even if {@code columns} lacks them
   * @param isScalar whether it is a function whose one column is also its whole row
   * @param presence a value that is NULL exactly where an outer join has found no row of the item;
   *     null if no outer join can
   */
  record Relation(
      Origin origin,
      String name,
      List<OutputColumn> columns,
      List<String> fieldNames,
      List<String> unsupportedNames,
      boolean isScalar,
      @Nullable BoundExpression presence) {
    Relation(
        Origin origin, String name, List<OutputColumn> columns, List<String> unsupportedNames) {
      this(origin, name, columns, OutputColumn.listNames(columns), unsupportedNames, false, null);
    }

    boolean hasName(QualifiedName other) {
      return name.equals(other.name())
          && (other.schema() == null || other.schema().equals(origin.qualifier));
    }

    /** Only relations of different schemas, both without an alias, may share a name. */
    boolean conflictsWith(Relation other) {
      return name.equals(other.name)
          && (origin.qualifier == null
              || other.origin.qualifier == null
              || origin.qualifier.equals(other.origin.qualifier));
    }

    boolean hasColumn(String columnName) {
      return unsupportedNames.contains(columnName) || findUniqueColumn(columns, columnName) != null;
    }

    OutputColumn bindRow() {
      if (isScalar) {
        return columns.getFirst().withName(name);
      }
      BoundExpression row =
          RowValues.createRow(fieldNames, columns.stream().map(OutputColumn::value).toList());
      return OutputColumn.of(
          name,
          presence == null
              ? row
              : new BoundCase(
                  List.of(
                      new BoundNullTest(presence, true),
                      row,
                      new BoundConstant(null, row.type()))));
    }

    void refuseUnsupportedColumn(String columnName) {
      if (unsupportedNames.contains(columnName)) {
        throw SqlException.createUnsupported("the column " + name + "." + columnName);
      }
    }
  }

  static Scope createEmpty(Environment environment) {
    return new Scope(environment, List.of(), List.of());
  }

  static Scope createForRelation(Environment environment, String name, List<OutputColumn> columns) {
    return createForRelation(environment, new Relation(Origin.NONE, name, columns, List.of()));
  }

  /** Returns the scope of the {@code table} that a statement writes, which starts each row. */
  static Scope createForTarget(Environment environment, Table table, @Nullable String alias) {
    return createForRelation(
        environment,
        new Relation(
            Origin.of(table.namespace(), alias != null),
            alias != null ? alias : table.name(),
            OutputColumn.listColumns(table, 0),
            TableColumn.SYSTEM_COLUMN_NAMES));
  }

  static Scope createForRelation(Environment environment, Relation relation) {
    return new Scope(environment, List.of(relation), relation.columns);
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
      if (relations.stream().anyMatch(relation::conflictsWith)) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "table name \"" + relation.name + "\" specified more than once");
      }
    }
    return append(other);
  }

  /** Like {@link #combine}, but a name that both scopes have is an error only where it is used. */
  Scope append(Scope other) {
    return new Scope(
        environment,
        Stream.concat(relations.stream(), other.relations.stream()).toList(),
        Stream.concat(columns.stream(), other.columns.stream()).toList());
  }

  /** Marks the only item of this scope as a scalar function. */
  Scope withScalarRow() {
    Relation relation = relations.getFirst();
    return createForRelation(
        environment,
        new Relation(
            relation.origin,
            relation.name,
            relation.columns,
            relation.fieldNames,
            relation.unsupportedNames,
            true,
            relation.presence));
  }

  @Nullable Scope findEnclosingScope() {
    return environment.correlation() == null ? null : environment.correlation().getOuterScope();
  }

  OutputColumn resolveColumn(Expression.ColumnReference reference) {
    OutputColumn column = resolveColumnOrRow(reference);
    environment.context().updateResolvedNames(names -> names.recordReference(reference, this));
    return column;
  }

  private OutputColumn resolveColumnOrRow(Expression.ColumnReference reference) {
    VariableBinder variables = environment.variables();
    OutputColumn column =
        variables == null
            ? findColumnOrRow(reference)
            : variables.resolveReference(reference, () -> findColumnOrRow(reference));
    if (column != null) {
      return column;
    }
    if (reference.table() == null) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column \"" + reference.name() + "\" does not exist");
    }
    Relation relation = findVisibleRelation(reference.table());
    throw relation == null
        ? createMissingRelationError(reference.table())
        : createMissingColumnError(relation, reference);
  }

  /** Returns what {@code reference} means if no variable has its name, or null. */
  private @Nullable OutputColumn findColumnOrRow(Expression.ColumnReference reference) {
    if (reference.table() != null) {
      Relation relation = findVisibleRelation(reference.table());
      return relation != null && relation.hasColumn(reference.name())
          ? findColumn(reference)
          : null;
    }
    OutputColumn column = findColumn(reference);
    return column != null ? column : findRow(QualifiedName.of(reference.name()));
  }

  /** Returns the item {@code name} of the innermost query that has one, or null. */
  @Nullable Relation findVisibleRelation(QualifiedName name) {
    Relation relation = findRelation(name);
    Scope enclosing = findEnclosingScope();
    return relation != null || enclosing == null ? relation : enclosing.findVisibleRelation(name);
  }

  /** Resolves {@code reference} here or in an enclosing query, or returns null. */
  @Nullable OutputColumn findColumn(Expression.ColumnReference reference) {
    OutputColumn column = findLocalColumn(reference);
    if (column != null) {
      environment.context().recordColumnUse(column);
    }
    return column != null || environment.correlation() == null
        ? column
        : environment.correlation().findColumn(reference);
  }

  /** Resolves {@code reference} without the enclosing queries, or returns null. */
  @Nullable OutputColumn findLocalColumn(Expression.ColumnReference reference) {
    Relation relation = reference.table() == null ? null : findRelation(reference.table());
    if (reference.table() == null) {
      OutputColumn column = findUniqueColumn(columns, reference.name());
      if (column != null) {
        return column;
      }
      relations.forEach(candidate -> candidate.refuseUnsupportedColumn(reference.name()));
    } else if (relation != null) {
      OutputColumn column = findUniqueColumn(relation.columns, reference.name());
      if (column == null) {
        relation.refuseUnsupportedColumn(reference.name());
        throw createMissingColumnError(relation, reference);
      }
      return column;
    }
    return null;
  }

  /** Resolves {@code table.*} as one value. */
  OutputColumn resolveRow(Expression.Star star, QualifiedName table) {
    BoundExpression variable = findRowVariable(table);
    if (variable != null) {
      return OutputColumn.of(table.name(), variable);
    }
    OutputColumn row = findRow(table);
    if (row == null) {
      throw createMissingRelationError(table);
    }
    environment.context().updateResolvedNames(names -> names.recordRow(star, table, this));
    return row;
  }

  /** Returns the whole row of the item {@code name}, here or in an enclosing query. */
  @Nullable OutputColumn findRow(QualifiedName name) {
    Relation relation = findRelation(name);
    if (relation != null) {
      recordUses(relation.columns);
      return relation.bindRow();
    }
    return environment.correlation() == null ? null : environment.correlation().findRow(name);
  }

  /** Returns the variable that {@code name.*} means, or null if it means a FROM item or nothing. */
  private @Nullable BoundExpression findRowVariable(QualifiedName name) {
    return environment.variables() == null
        ? null
        : environment.variables().resolveStar(name, findVisibleRelation(name) != null);
  }

  List<OutputColumn> expandStar(Expression.Star star) {
    if (star.table() == null) {
      if (relations.isEmpty()) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
      }
      return recordUses(columns);
    }
    BoundExpression variable = findRowVariable(star.table());
    if (variable != null) {
      return VariableBinder.listFields(variable);
    }
    Relation relation = findRelation(star.table());
    if (relation != null) {
      return recordUses(relation.columns);
    }
    if (environment.correlation() == null) {
      throw createMissingRelationError(star.table());
    }
    return environment.correlation().expandStar(star);
  }

  private List<OutputColumn> recordUses(List<OutputColumn> usedColumns) {
    usedColumns.forEach(environment.context()::recordColumnUse);
    return usedColumns;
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

  @Nullable Relation findRelation(QualifiedName name) {
    // Release 0.4.0 stored a schema before an alias. The items of a view have unique names.
    QualifiedName key =
        name.schema() != null && environment.context().isBindingStoredView()
            ? QualifiedName.of(name.name())
            : name;
    List<Relation> matches = relations.stream().filter(relation -> relation.hasName(key)).toList();
    if (matches.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_ALIAS, "table reference \"" + name + "\" is ambiguous");
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private static SqlException createMissingColumnError(
      Relation relation, Expression.ColumnReference reference) {
    return new SqlException(
        SqlState.UNDEFINED_COLUMN,
        "column " + relation.name + "." + reference.name() + " does not exist");
  }

  private static SqlException createMissingRelationError(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + name.name() + "\"");
  }
}
