package io.kindb.simulator.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * One row in the specification.
 *
 * @param parents by slot, the referenced row
 * @param staleParents by slot, a reference that was nulled but may still be visible
 * @param cascadeCallId the call whose completion ends the row's doomed or stale visibility
 */
record RowState(
    Status status, long tag, List<Integer> parents, List<Integer> staleParents, int cascadeCallId) {
  enum Status {
    ABSENT,
    LIVE,
    /** Deleted by a cascade, but possibly still visible. */
    DOOMED
  }

  /** The row may be reached by several cascades, so no single call's completion covers it. */
  static final int NO_CALL = -1;

  static final List<Integer> NO_PARENTS =
      Collections.nCopies(ModelSchema.COLUMNS_PER_TABLE, ModelSchema.NO_ROW);
  static final RowState ABSENT = new RowState(Status.ABSENT, 0, NO_PARENTS, NO_PARENTS, NO_CALL);

  static RowState createLive(long tag) {
    return new RowState(Status.LIVE, tag, NO_PARENTS, NO_PARENTS, NO_CALL);
  }

  boolean isLive() {
    return status == Status.LIVE;
  }

  boolean isDoomed() {
    return status == Status.DOOMED;
  }

  RowState withTag(long newTag) {
    return new RowState(status, newTag, parents, staleParents, cascadeCallId);
  }

  RowState withReference(int slot, int parent, int staleParent) {
    return new RowState(
        status,
        tag,
        replaceSlot(parents, slot, parent),
        replaceSlot(staleParents, slot, staleParent),
        cascadeCallId);
  }

  RowState withCascadeCall(int callId) {
    return new RowState(status, tag, parents, staleParents, callId);
  }

  RowState markDoomed(int callId) {
    return new RowState(Status.DOOMED, tag, NO_PARENTS, NO_PARENTS, callId);
  }

  /** Returns the row after every cascade that reaches it is complete. */
  RowState completeCascades() {
    return isLive() ? new RowState(status, tag, parents, NO_PARENTS, NO_CALL) : ABSENT;
  }

  private static List<Integer> replaceSlot(List<Integer> references, int slot, int parent) {
    var copy = new ArrayList<>(references);
    copy.set(slot, parent);
    return copy;
  }
}
