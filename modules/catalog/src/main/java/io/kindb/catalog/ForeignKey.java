package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An edge of the constraint graph, from a child table to a parent table.
 *
 * @param childColumnIds the referencing columns, in the order of the referenced key
 * @param parentIndexId the referenced UNIQUE index, or {@code parentTableId} for the primary key
 * @param reverseIndexId the child table's {@link Index.Kind#REVERSE} index on {@code
 *     childColumnIds}
 * @param nulledColumnIds the columns that SET NULL clears
 * @param previousBehavior what deletes did in the preceding version, while that is being changed
 * @param validated false under NOT VALID, when existing rows may reference absent parents
 */
public record ForeignKey(
    int id,
    String name,
    int childTableId,
    List<Integer> childColumnIds,
    int parentTableId,
    List<Integer> parentColumnIds,
    int parentIndexId,
    int reverseIndexId,
    ReferentialAction onDelete,
    ReferentialAction onUpdate,
    List<Integer> nulledColumnIds,
    @Nullable DeleteBehavior previousBehavior,
    boolean matchFull,
    Timing timing,
    boolean validated,
    State state) {

  /** When the constraint is checked in a transaction block. */
  public enum Timing {
    @Tag(0)
    NOT_DEFERRABLE,
    @Tag(1)
    INITIALLY_IMMEDIATE,
    @Tag(2)
    INITIALLY_DEFERRED
  }

  /** The rollout states, in the order of adding the constraint. */
  public enum State {
    /** Writers only remove entries. */
    @Tag(0)
    DELETE_ONLY,
    /** Writers check parents, add entries and treat the edge as blocking; deletes ignore it. */
    @Tag(1)
    WRITE_ONLY,
    /** As before, and a delete that would need the edge waits. */
    @Tag(2)
    GUARDED,
    /** As before, but statements can name the key: it is public, and its table is being copied. */
    @Tag(5)
    @Since(2)
    SUSPENDED,
    /** Deletes apply the action; writers still treat the edge as blocking. */
    @Tag(3)
    PUBLIC_STRICT,
    @Tag(4)
    PUBLIC
  }

  /** Returns whether the action is ON DELETE SET NULL with a list of columns. */
  public boolean setsPartOfKeyNull() {
    return onDelete == ReferentialAction.SET_NULL && !nulledColumnIds.equals(childColumnIds);
  }

  /** Returns whether SET NULL can give a row a larger entry in {@code index} of the child table. */
  public boolean mayEnlargeEntries(Index index) {
    return onDelete == ReferentialAction.SET_NULL
        && !index.isPlain()
        && !Collections.disjoint(nulledColumnIds, index.columnIds());
  }

  public boolean isDeferrable() {
    return timing != Timing.NOT_DEFERRABLE;
  }

  public boolean referencesPrimaryKey() {
    return parentIndexId == parentTableId;
  }

  public ForeignKey withName(String newName) {
    return createCopy(newName, previousBehavior, validated, state);
  }

  public ForeignKey withPreviousBehavior(@Nullable DeleteBehavior behavior) {
    return createCopy(name, behavior, validated, state);
  }

  public ForeignKey withValidated(boolean isValidated) {
    return createCopy(name, previousBehavior, isValidated, state);
  }

  public ForeignKey withState(State newState) {
    return createCopy(name, previousBehavior, validated, newState);
  }

  private ForeignKey createCopy(
      String name, @Nullable DeleteBehavior previousBehavior, boolean validated, State state) {
    return new ForeignKey(
        id,
        name,
        childTableId,
        childColumnIds,
        parentTableId,
        parentColumnIds,
        parentIndexId,
        reverseIndexId,
        onDelete,
        onUpdate,
        nulledColumnIds,
        previousBehavior,
        matchFull,
        timing,
        validated,
        state);
  }
}
