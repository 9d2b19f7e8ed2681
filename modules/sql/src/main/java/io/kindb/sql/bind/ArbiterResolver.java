package io.kindb.sql.bind;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.ast.DmlStatement;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.ddl.BoundIndex;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.logical.Premises;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unique keys whose conflicts an ON CONFLICT clause handles. {@code scope} has only
 * {@code table}.
 */
record ArbiterResolver(TableSchema table, Scope scope) {
  private static final String CLAUSE = "index expressions";

  /** An empty element is the primary key. */
  List<Optional<IndexSchema>> resolveArbiters(DmlStatement.OnConflict clause) {
    Predicate<Index> isArbiter = createMatcher(clause);

    var arbiters = new ArrayList<Optional<IndexSchema>>();
    if (isArbiter.test(CatalogRelation.describePrimaryKey(table.getTable()))) {
      arbiters.add(Optional.empty());
    }
    for (IndexSchema index : table.getIndexes()) {
      if (index.isUnique()
          && index.getIndex().state() == ElementState.PUBLIC
          && isArbiter.test(index.getIndex())) {
        if (index.getIndex().isExclusion() && !clause.assignments().isEmpty()) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "ON CONFLICT DO UPDATE not supported with exclusion constraints");
        }
        if (index.getIndex().isDeferrable()) {
          throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "ON CONFLICT does not support deferrable unique constraints/exclusion constraints as arbiters");
        }
        arbiters.add(Optional.of(index));
      }
    }
    if (arbiters.isEmpty()) {
      throw createNoArbiterError(clause.constraintName());
    }
    return arbiters;
  }

  private SqlException createNoArbiterError(@Nullable String constraintName) {
    if (Stream.concat(
            table.getTable().checks().stream().map(CheckConstraint::name),
            table.getParentEdges().stream().map(edge -> edge.getForeignKey().name()))
        .anyMatch(name -> name.equals(constraintName))) {
      return new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "constraint in ON CONFLICT clause has no associated index");
    }
    return constraintName == null
        ? new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification")
        : new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "constraint \"%s\" for table \"%s\" does not exist"
                .formatted(constraintName, table.getTable().name()));
  }

  private static Set<BoundExpression> bindParts(ClauseBinder binder, IndexKey key) {
    return key.parts().stream()
        .map(binder::bindExpression)
        .map(ArbiterResolver::eraseKeyType)
        .collect(Collectors.toSet());
  }

  /** An index binds its columns with their declared types. */
  private static BoundExpression eraseKeyType(BoundExpression part) {
    return part instanceof BoundColumn column
        ? new BoundColumn(column.index(), column.type().getDeclaredType(), column.typeModifier())
        : part;
  }

  private Predicate<Index> createMatcher(DmlStatement.OnConflict clause) {
    IndexKey key = clause.key();
    if (key == null) {
      return index ->
          clause.constraintName() == null
              || ((index.isPlain() || index.isExclusion())
                  && index.name().equals(clause.constraintName()));
    }
    var binder = new ClauseBinder(scope, CLAUSE);
    Set<BoundExpression> parts = bindParts(binder, key);
    var premises = new Premises(binder.bindConjuncts(key.predicate()));
    return index -> {
      if (index.isExclusion()) {
        return false;
      }
      if (index.isPlain()) {
        return parts.equals(
            index.columnIds().stream()
                .map(id -> BoundColumn.of(table.getTable().columns().get(id), 0))
                .collect(Collectors.toSet()));
      }
      return matchesIndex(parts, premises, binder.getContext().getIndexes().bindIndex(index, 0));
    };
  }

  private boolean matchesIndex(Set<BoundExpression> parts, Premises premises, BoundIndex bound) {
    // Literals in place of the parameters could select this index too.
    if (Stream.concat(parts.stream(), premises.conjuncts().stream())
        .anyMatch(expression -> expression.containsMatch(BoundParameter.class::isInstance))) {
      scope.environment().context().getIndexes().recordLiteralPreference();
    }
    return parts.equals(Set.copyOf(bound.keys())) && premises.implies(bound.predicate());
  }
}
