package io.kindb.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A foreign key of one catalog version, with the rules that writers and deletes apply to it. */
public final class Edge {
  private final ForeignKey foreignKey;
  private final TableSchema child;
  private final TableSchema parent;
  private final IndexSchema reverseIndex;
  private final List<Edge> olderTwins;
  private final DeleteBehavior deleteBehavior;

  /** Links the edge into its tables. Older edges must have been created already. */
  Edge(ForeignKey foreignKey, TableSchema child, TableSchema parent) {
    this.foreignKey = foreignKey;
    this.child = child;
    this.parent = parent;
    reverseIndex = child.getIndex(foreignKey.reverseIndexId());
    olderTwins = findOlderTwins();
    deleteBehavior = olderTwins.isEmpty() ? computeDeleteBehavior() : DeleteBehavior.IGNORE;
    child.parentEdges.add(this);
    parent.childEdges.add(this);
    for (IndexSchema index : child.getIndexes()) {
      if (foreignKey.mayEnlargeEntries(index.getIndex())) {
        index.setNullEdges.add(this);
      }
    }
  }

  public ForeignKey getForeignKey() {
    return foreignKey;
  }

  public TableSchema getChild() {
    return child;
  }

  public TableSchema getParent() {
    return parent;
  }

  public IndexSchema getReverseIndex() {
    return reverseIndex;
  }

  /** Returns the older public constraints that have the same columns and parent. */
  public List<Edge> getOlderTwins() {
    return olderTwins;
  }

  /** Returns what a tombstone does on this edge, which is nothing if it has an older twin. */
  public DeleteBehavior getDeleteBehavior() {
    return deleteBehavior;
  }

  /**
   * Returns whether SET NULL may meet a child that violates a NOT VALID or a {@linkplain
   * TableSchema#hasMutableCheck mutable} check, and so refuses the delete. No write can add a child
   * that violates one at that time.
   */
  public boolean mayViolateCheck() {
    return mayViolateUnvalidatedCheck()
        || (deleteBehavior == DeleteBehavior.SET_NULL && child.hasMutableCheck());
  }

  public boolean mayViolateUnvalidatedCheck() {
    return deleteBehavior == DeleteBehavior.SET_NULL
        && child.getTable().checks().stream()
            .anyMatch(check -> !check.validated() && check.state() == ElementState.PUBLIC);
  }

  /** Returns whether each child lies in the partition of its reverse-index entry. */
  public boolean isColocated() {
    return foreignKey
        .childColumnIds()
        .getFirst()
        .equals(child.getTable().primaryKeyColumnIds().getFirst());
  }

  /** Returns whether a reference may lack its parent between the statements of a block. */
  public boolean allowsTransientViolations() {
    return foreignKey.isDeferrable() || child.checksNetEffect();
  }

  /** Returns whether writers check the parent of a new reference. */
  public boolean isEnforcedOnWrites() {
    return foreignKey.state() != ForeignKey.State.DELETE_ONLY;
  }

  /** Returns whether a new reference needs the ancestor check (I10). */
  public boolean isBlockingForWriters() {
    DeleteBehavior previous = foreignKey.previousBehavior();
    return isEnforcedOnWrites()
        && (foreignKey.state() != ForeignKey.State.PUBLIC
            || deleteBehavior.isBlocking()
            || (previous != null && previous.isBlocking()));
  }

  /** Returns whether the ancestor check follows this edge, and applies when a reference changes. */
  public boolean isCascadeForWriters() {
    return isEnforcedOnWrites()
        && (foreignKey.onDelete() == ReferentialAction.CASCADE
            || foreignKey.previousBehavior() == DeleteBehavior.CASCADE);
  }

  /** Returns whether a reference without a parent may be other than an unfinished cascade step. */
  public boolean mayHaveOrphansOutsideCascades() {
    return allowsDanglingReferences()
        || getParent().getTable().name().startsWith(Table.INCOMPLETE_NAME_PREFIX);
  }

  /** Returns whether a reference to an absent parent may exist. */
  public boolean allowsDanglingReferences() {
    return isEnforcedOnWrites()
        && !(foreignKey.validated() && foreignKey.state() == ForeignKey.State.PUBLIC);
  }

  /**
   * Returns the prefix of the entries that reference a parent row, or null if its key has a NULL.
   */
  public byte @Nullable [] computeChildrenPrefix(@Nullable Object[] parentValues) {
    List<Integer> columnIds = foreignKey.parentColumnIds();
    @Nullable Object[] keyValues = new Object[columnIds.size()];
    for (int index = 0; index < keyValues.length; index++) {
      keyValues[index] = parentValues[columnIds.get(index)];
    }
    return reverseIndex.getKeyCodec().encodePrefix(keyValues);
  }

  /** Returns the values of a child row after SET NULL. */
  public @Nullable Object[] clearReference(@Nullable Object[] childValues) {
    @Nullable Object[] values = childValues.clone();
    for (int columnId : foreignKey.nulledColumnIds()) {
      values[columnId] = null;
    }
    return values;
  }

  /**
   * As {@link #clearReference}, and runs the child's {@linkplain ActionTriggers timestamp
   * triggers}.
   */
  public @Nullable Object[] applySetNull(@Nullable Object[] childValues, long wallClockMicros) {
    @Nullable Object[] values = clearReference(childValues);
    if (!child.getTable().triggers().isEmpty()) {
      ActionTriggers.assignTimestamps(this, values, wallClockMicros);
    }
    return values;
  }

  public boolean isPublic() {
    return foreignKey.state().compareTo(ForeignKey.State.PUBLIC_STRICT) >= 0;
  }

  private List<Edge> findOlderTwins() {
    return child.parentEdges.stream()
        .filter(
            older ->
                older.isPublic()
                    && older.foreignKey.parentTableId() == foreignKey.parentTableId()
                    && older.foreignKey.parentColumnIds().equals(foreignKey.parentColumnIds())
                    && older.foreignKey.childColumnIds().equals(foreignKey.childColumnIds()))
        .toList();
  }

  /** Returns the behavior that the edge has unless an older twin acts. */
  public DeleteBehavior computeDeleteBehavior() {
    if (!isPublic()) {
      return foreignKey.state().compareTo(ForeignKey.State.GUARDED) >= 0
          ? DeleteBehavior.GUARD
          : DeleteBehavior.IGNORE;
    }
    if (child.checksNetEffect()) {
      return DeleteBehavior.NO_ACTION;
    }
    return switch (foreignKey.onDelete()) {
      case NO_ACTION -> DeleteBehavior.NO_ACTION;
      case RESTRICT -> DeleteBehavior.RESTRICT;
      case CASCADE -> DeleteBehavior.CASCADE;
      case SET_NULL ->
          foreignKey.nulledColumnIds().stream()
                  .anyMatch(id -> child.getTable().columns().get(id).notNull())
              ? DeleteBehavior.NOT_NULL_VIOLATION
              : DeleteBehavior.SET_NULL;
    };
  }

  /**
   * The cascades of the previous catalog version still cross an edge that is being changed or
   * dropped.
   */
  public boolean mayCarryCascade() {
    DeleteBehavior behavior = getDeleteBehavior();
    return behavior == DeleteBehavior.CASCADE
        || getForeignKey().previousBehavior() == DeleteBehavior.CASCADE
        || (behavior == DeleteBehavior.GUARD && isCascadeForWriters());
  }
}
