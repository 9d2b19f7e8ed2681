package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a schema in which a SET NULL cascade step could violate another constraint, because a
 * committed cascade must not fail (I9).
 *
 * <p>While a change rolls out, constraints that it drops coexist with those that it adds, so the
 * rules apply to the union of the two catalogs.
 */
final class SetNullRules {
  /** Every write evaluates the index once for each combination of these keys. */
  private static final int MAX_KEYS_PER_INDEX = 8;

  private final Catalog base;
  private final Catalog target;

  private SetNullRules(Catalog base, Catalog target) {
    this.base = base;
    this.target = target;
  }

  static void checkChange(Catalog base, Catalog target) {
    var rules = new SetNullRules(base, target);
    List<CatalogConstraint> constraints =
        Stream.of(target, base).flatMap(CatalogConstraint::streamConstraints).toList();
    for (CatalogConstraint constraint : constraints) {
      if (constraint instanceof CatalogConstraint.OfForeignKey nulling
          && nulling.key().onDelete() == ReferentialAction.SET_NULL) {
        constraints.forEach(other -> rules.checkPair(nulling, other));
        rules.checkIndexes(nulling);
      }
    }
    target.tables().forEach(rules::checkKeyCounts);
  }

  private void checkKeyCounts(Table table) {
    for (Index index : table.indexes()) {
      if (!index.isPlain() && countEnlargingKeys(table, index) > MAX_KEYS_PER_INDEX) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "index \"%s\" reads the columns of more than %d foreign keys with ON DELETE SET NULL"
                .formatted(index.name(), MAX_KEYS_PER_INDEX));
      }
    }
  }

  private long countEnlargingKeys(Table table, Index index) {
    return target.foreignKeys().stream()
        .filter(key -> key.childTableId() == table.id() && key.mayEnlargeEntries(index))
        .count();
  }

  private void checkIndexes(CatalogConstraint.OfForeignKey nulling) {
    Stream.of(target, base)
        .flatMap(catalog -> catalog.tables().stream())
        .filter(table -> table.id() == nulling.key().childTableId())
        .flatMap(table -> table.indexes().stream())
        .filter(index -> !NulledIndexColumns.isSafe(index, nulling.key().nulledColumnIds()))
        .findFirst()
        .ifPresent(
            index -> {
              throw SqlException.createUnsupported(
                      "ON DELETE SET NULL on a column in an index's expression or predicate")
                  .withField(
                      SqlException.Field.DETAIL,
                      "Constraint \"%s\" on table \"%s\" could violate index \"%s\" after its delete has committed."
                          .formatted(nulling.getName(), nulling.table().name(), index.name()))
                  .withField(
                      SqlException.Field.HINT,
                      "Restrict the index to the rows in which that column IS NOT NULL.");
            });
  }

  private void checkPair(CatalogConstraint.OfForeignKey nulling, CatalogConstraint other) {
    String conflict = findConflict(nulling.key(), other);
    if (conflict != null) {
      throw SqlException.createUnsupported("ON DELETE SET NULL on " + conflict)
          .withField(
              SqlException.Field.DETAIL,
              "Constraint \"%s\" on table \"%s\" could violate constraint \"%s\" on table \"%s\" after its delete has committed."
                  .formatted(
                      nulling.getName(),
                      nulling.table().name(),
                      other.getName(),
                      other.table().name()))
          .withField(
              SqlException.Field.HINT,
              "Use ON DELETE SET NULL (columns) to clear other columns, or drop one constraint in a separate transaction.");
    }
  }

  private @Nullable String findConflict(ForeignKey nulling, CatalogConstraint other) {
    return switch (other) {
      case CatalogConstraint.OfKey _ -> null;
      case CatalogConstraint.OfCheck(Table table, CheckConstraint check) ->
          clearsAny(nulling, table.id(), check.columnIds())
              ? "a column of a CHECK constraint"
              : null;
      case CatalogConstraint.OfForeignKey constraint -> findKeyConflict(nulling, constraint.key());
    };
  }

  private @Nullable String findKeyConflict(ForeignKey nulling, ForeignKey other) {
    if (clearsAny(nulling, other.parentTableId(), other.parentColumnIds())) {
      return "a column that a foreign key references";
    }
    if (!clearsAny(nulling, other.childTableId(), other.childColumnIds())) {
      return null;
    }
    boolean sameParent =
        other.parentIndexId() == nulling.parentIndexId()
            || hasReplacedParent(nulling, other)
            || hasReplacedParent(other, nulling);
    if (!sameParent || !other.childColumnIds().equals(nulling.childColumnIds())) {
      return "a column that is also in a different foreign key";
    }
    return other.matchFull() && !nulling.nulledColumnIds().containsAll(other.childColumnIds())
        ? "part of a MATCH FULL foreign key"
        : null;
  }

  /** A block that rewrites a parent has it under a new id. Nobody can delete from both tables. */
  private boolean hasReplacedParent(ForeignKey oldKey, ForeignKey newKey) {
    return newKey.parentTableId() >= base.nextId()
        && target.tables().stream().noneMatch(table -> table.id() == oldKey.parentTableId());
  }

  private static boolean clearsAny(ForeignKey nulling, int tableId, List<Integer> columnIds) {
    return nulling.childTableId() == tableId
        && !Collections.disjoint(nulling.nulledColumnIds(), columnIds);
  }
}
