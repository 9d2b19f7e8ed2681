package io.kindb.simulator.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One row in the specification.
 *
 * @param parents by slot, the referenced row
 * @param staleReferences by slot, a reference that was nulled but may still be visible
 * @param cascadeCallId the call whose completion ends a pending-delete row's visibility
 */
record RowState(
    Status status,
    long tag,
    List<Integer> parents,
    List<StaleReference> staleReferences,
    int cascadeCallId) {
  enum Status {
    ABSENT,
    LIVE,
    /** Deleted by a cascade, but possibly still visible. */
    PENDING_DELETE
  }

  /** A reference to {@code parent} that is NULL once the call {@code cascadeCallId} is complete. */
  record StaleReference(int parent, int cascadeCallId) {
    static final StaleReference NONE = new StaleReference(ModelSchema.NO_ROW, NO_CALL);
  }

  private static final int NO_CALL = -1;

  private static final List<Integer> NO_PARENTS =
      Collections.nCopies(ModelSchema.COLUMNS_PER_TABLE, ModelSchema.NO_ROW);
  private static final List<StaleReference> NO_STALE_REFERENCES =
      Collections.nCopies(ModelSchema.COLUMNS_PER_TABLE, StaleReference.NONE);

  static final RowState ABSENT =
      new RowState(Status.ABSENT, 0, NO_PARENTS, NO_STALE_REFERENCES, NO_CALL);

  static RowState createLive(long tag) {
    return new RowState(Status.LIVE, tag, NO_PARENTS, NO_STALE_REFERENCES, NO_CALL);
  }

  boolean isLive() {
    return status == Status.LIVE;
  }

  boolean hasDeletedAncestor() {
    return status == Status.PENDING_DELETE;
  }

  int getStaleParent(int slot) {
    return staleReferences.get(slot).parent;
  }

  RowState withTag(long newTag) {
    return new RowState(status, newTag, parents, staleReferences, cascadeCallId);
  }

  RowState withReference(int slot, int parent) {
    return replaceReference(slot, parent, StaleReference.NONE);
  }

  RowState withStaleReference(int slot, int parent, int callId) {
    return replaceReference(slot, ModelSchema.NO_ROW, new StaleReference(parent, callId));
  }

  RowState markPendingDelete(int callId) {
    return new RowState(Status.PENDING_DELETE, tag, NO_PARENTS, NO_STALE_REFERENCES, callId);
  }

  /** Returns the row after the cascades of the calls that {@code isComplete} accepts. */
  RowState completeCascades(IntPredicate isComplete) {
    if (!isLive()) {
      return isComplete.test(cascadeCallId) ? ABSENT : this;
    }
    RowState row = this;
    for (int slot = 0; slot < ModelSchema.COLUMNS_PER_TABLE; slot++) {
      if (isComplete.test(staleReferences.get(slot).cascadeCallId)) {
        row = row.withReference(slot, parents.get(slot));
      }
    }
    return row;
  }

  private RowState replaceReference(int slot, int parent, StaleReference staleReference) {
    return new RowState(
        status,
        tag,
        replaceSlot(parents, slot, parent),
        replaceSlot(staleReferences, slot, staleReference),
        cascadeCallId);
  }

  private static <T> List<T> replaceSlot(List<T> elements, int slot, T element) {
    var copy = new ArrayList<>(elements);
    copy.set(slot, element);
    return copy;
  }
}
