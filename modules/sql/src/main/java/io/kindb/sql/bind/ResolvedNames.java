package io.kindb.sql.bind;

import static java.util.Objects.requireNonNull;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.SelectItem;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the names of one query resolve to, by the identity of their syntax nodes. Binding fills it
 * in.
 */
final class ResolvedNames {
  /**
   * A use of a column.
   *
   * @param item null for a column that USING has merged
   */
  record ColumnUse(@Nullable FromItem item, OutputColumn column) {}

  final IdentityHashMap<FromItem, Scope.Relation> relationsByItem = new IdentityHashMap<>();

  /** Each column reference has one element, and each expanded star one for each column. */
  final IdentityHashMap<Expression, List<ColumnUse>> usesByNode = new IdentityHashMap<>();

  /** The names of the result columns, except those of a star. */
  final IdentityHashMap<SelectItem, String> namesByItem = new IdentityHashMap<>();

  /** The expressions that were not bound, each with the equal one whose value it reuses. */
  final IdentityHashMap<Expression, Expression> boundNodesByCopy = new IdentityHashMap<>();

  /** The references to whole rows. */
  final IdentityHashMap<Expression, FromItem> itemsByRowNode = new IdentityHashMap<>();

  /** The keys of GROUP BY that name a result column, with its index. */
  final IdentityHashMap<Expression, Integer> outputIndexesByKey = new IdentityHashMap<>();

  /** The calls of stored functions, with the functions' qualified names. */
  final IdentityHashMap<Expression, QualifiedName> functionNamesByCall = new IdentityHashMap<>();

  final List<ColumnUse> joinedColumns = new ArrayList<>();
  private final IdentityHashMap<Scope.Relation, FromItem> itemsByRelation = new IdentityHashMap<>();
  private final IdentityHashMap<OutputColumn, FromItem> itemsByColumn = new IdentityHashMap<>();

  void recordItem(FromItem item, Scope.Relation relation) {
    relationsByItem.put(item, relation);
    itemsByRelation.put(relation, item);
    relation.columns().forEach(column -> itemsByColumn.put(column, item));
  }

  void recordJoinedColumn(OutputColumn column) {
    joinedColumns.add(createUse(column));
  }

  /** {@code reference} must be valid in {@code innermost}. */
  void recordReference(Expression.ColumnReference reference, Scope innermost) {
    for (Scope scope = innermost; scope != null; scope = scope.findEnclosingScope()) {
      OutputColumn column = scope.findLocalColumn(reference);
      if (column != null) {
        usesByNode.put(reference, List.of(createUse(column)));
        return;
      }
    }
    recordRow(reference, QualifiedName.of(reference.name()), innermost);
  }

  void recordRow(Expression node, QualifiedName name, Scope innermost) {
    FromItem item = itemsByRelation.get(resolveRelation(name, innermost));
    if (item != null) {
      itemsByRowNode.put(node, item);
    }
  }

  void recordStar(Expression.Star star, Scope scope) {
    List<OutputColumn> columns =
        star.table() == null ? scope.columns() : resolveRelation(star.table(), scope).columns();
    usesByNode.put(star, columns.stream().map(this::createUse).toList());
  }

  private ColumnUse createUse(OutputColumn column) {
    return new ColumnUse(itemsByColumn.get(column), column);
  }

  private static Scope.Relation resolveRelation(QualifiedName name, Scope scope) {
    return requireNonNull(scope.findVisibleRelation(name));
  }
}
