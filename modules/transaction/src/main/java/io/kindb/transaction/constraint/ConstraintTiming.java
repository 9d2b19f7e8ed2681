package io.kindb.transaction.constraint;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SET CONSTRAINTS state of a transaction. Immutable. */
public final class ConstraintTiming {
  /** Every constraint is checked when its declaration says. */
  public static final ConstraintTiming DECLARED = new ConstraintTiming(null, Map.of());

  static final ConstraintTiming IMMEDIATE = new ConstraintTiming(false, Map.of());

  private final @Nullable Boolean allDeferred;
  private final Map<Integer, Boolean> deferredByConstraintId;

  private ConstraintTiming(
      @Nullable Boolean allDeferred, Map<Integer, Boolean> deferredByConstraintId) {
    this.allDeferred = allDeferred;
    this.deferredByConstraintId = deferredByConstraintId;
  }

  /** Returns the state after SET CONSTRAINTS. An empty {@code constraintNames} means ALL. */
  public ConstraintTiming withDeferred(
      Catalog catalog, List<String> constraintNames, boolean deferred) {
    if (constraintNames.isEmpty()) {
      return new ConstraintTiming(deferred, Map.of());
    }
    var settings = new HashMap<>(deferredByConstraintId);
    for (String name : constraintNames) {
      List<ForeignKey> foreignKeys =
          catalog.foreignKeys().stream().filter(key -> key.name().equals(name)).toList();
      List<Index> uniqueKeys =
          catalog.tables().stream()
              .flatMap(table -> table.indexes().stream())
              .filter(index -> index.isDeferrable() && index.name().equals(name))
              .toList();
      boolean namesOtherConstraint =
          catalog.tables().stream().anyMatch(table -> hasImmediateConstraint(table, name));
      if (foreignKeys.isEmpty() && uniqueKeys.isEmpty() && !namesOtherConstraint) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT, "constraint \"%s\" does not exist".formatted(name));
      }
      if (deferred
          && (namesOtherConstraint || !foreignKeys.stream().allMatch(ForeignKey::isDeferrable))) {
        throw new SqlException(
            SqlState.WRONG_OBJECT_TYPE, "constraint \"%s\" is not deferrable".formatted(name));
      }
      foreignKeys.forEach(key -> settings.put(key.id(), deferred));
      uniqueKeys.forEach(key -> settings.put(key.id(), deferred));
    }
    return new ConstraintTiming(allDeferred, settings);
  }

  /** Returns the state after a table rewrite has given the foreign key {@code oldId} a new id. */
  public ConstraintTiming withReplacedKey(int oldId, int newId) {
    var settings = new HashMap<>(deferredByConstraintId);
    settings.compute(newId, (_, _) -> deferredByConstraintId.get(oldId));
    return new ConstraintTiming(allDeferred, settings);
  }

  boolean isDeferred(ForeignKey foreignKey) {
    return isDeferred(foreignKey.id(), foreignKey.timing());
  }

  boolean isDeferred(Index index) {
    return isDeferred(index.id(), index.getTiming());
  }

  private boolean isDeferred(int constraintId, ForeignKey.Timing declared) {
    if (declared == ForeignKey.Timing.NOT_DEFERRABLE) {
      return false;
    }
    Boolean deferred = deferredByConstraintId.getOrDefault(constraintId, allDeferred);
    return deferred != null ? deferred : declared == ForeignKey.Timing.INITIALLY_DEFERRED;
  }

  /** Returns what the delete of a referenced row does on {@code edge}. */
  DeleteBehavior getDeleteBehavior(Edge edge) {
    return edge.getOlderTwins().isEmpty()
        ? edge.getDeleteBehavior()
        : selectBehavior(edge, Edge::computeDeleteBehavior);
  }

  /** Returns what an update of the referenced key does on {@code edge}. */
  DeleteBehavior getUpdateBehavior(Edge edge) {
    return selectBehavior(edge, ConstraintTiming::computeUpdateBehavior);
  }

  /** As in PostgreSQL, twins act in the order of their creation, except for deferred checks. */
  private DeleteBehavior selectBehavior(
      Edge edge, Function<Edge, DeleteBehavior> behaviorFunction) {
    for (Edge twin : edge.getOlderTwins()) {
      if (!edge.isPublic()
          || behaviorFunction.apply(twin) != DeleteBehavior.NO_ACTION
          || !isDeferred(twin.getForeignKey())) {
        return DeleteBehavior.IGNORE;
      }
    }
    return behaviorFunction.apply(edge);
  }

  /** No action runs before it is public (I15). */
  private static DeleteBehavior computeUpdateBehavior(Edge edge) {
    if (!edge.isPublic() || edge.getChild().checksNetEffect()) {
      return edge.computeDeleteBehavior();
    }
    return switch (edge.getForeignKey().onUpdate()) {
      case NO_ACTION -> DeleteBehavior.NO_ACTION;
      case RESTRICT -> DeleteBehavior.RESTRICT;
      case CASCADE -> DeleteBehavior.CASCADE;
      case SET_NULL -> DeleteBehavior.SET_NULL;
    };
  }

  private static boolean hasImmediateConstraint(Table table, String name) {
    return table.primaryKeyName().equals(name)
        || table.indexes().stream()
            .anyMatch(
                index -> index.constraint() && !index.isDeferrable() && index.name().equals(name))
        || table.checks().stream().anyMatch(check -> check.name().equals(name));
  }
}
