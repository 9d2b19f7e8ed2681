package io.kindb.bench.history.model;

import io.kindb.bench.history.model.Transition.Accepted;
import io.kindb.bench.history.model.Transition.Rejected;
import org.jspecify.annotations.Nullable;

/**
 * The state of one family in the sequential specification.
 *
 * <p>A delete takes effect at one instant. A descendant is then <em>doomed</em>: it may be read as
 * present or absent until one read finds it absent. It cannot be re-parented, and accepts only new
 * CASCADE children, which are doomed too. A reference that will be nulled is treated likewise.
 *
 * @param deletedGroups one bit for each group that was deleted or doomed
 * @param balance the sum of all transfers
 */
public record FamilyState(RowStates rows, int deletedGroups, long balance) {
  public static final FamilyState EMPTY = new FamilyState(RowStates.ALL_ABSENT, 0, 0);

  Transition insertGroup(RowGroup group, @Nullable RowGroup parent) {
    if (rows.includesPresent(group)) {
      return new Rejected(Guarantee.SAVED_WRITES);
    }
    FamilyState inserted = replaceStates(group, RowStates.getReferenceState(group, parent));
    if (parent == null || !rows.includesAbsent(parent)) {
      return new Accepted(inserted);
    }
    if (group.getTable().isAlwaysRestricting()) {
      return new Rejected(Guarantee.RESTRICT);
    }
    return rows.includesPresent(parent)
        ? new Accepted(inserted.doomGroup(group))
        : new Rejected(Guarantee.NO_NEW_CHILD);
  }

  Transition reparentGroup(RowGroup group, RowGroup parent) {
    if (!rows.includesPresent(group)) {
      return new Rejected(classifyUnexpectedRow(group));
    }
    if (rows.includesReference(group, parent)) {
      return new Accepted(this);
    }
    if (rows.includesAbsent(parent)) {
      return new Rejected(
          group.getTable().isAlwaysRestricting() ? Guarantee.RESTRICT : Guarantee.NO_NEW_CHILD);
    }
    if (rows.includesAbsent(group)) {
      return new Rejected(Guarantee.CASCADE_COMPLETES);
    }
    return new Accepted(replaceStates(group, RowStates.getReferenceState(group, parent)));
  }

  Transition deleteGroup(RowGroup group, DeleteAction linkAction) {
    if (!rows.includesPresent(group)) {
      return new Rejected(classifyUnexpectedRow(group));
    }
    if (isRestricted(group, linkAction)) {
      return new Rejected(
          isRestricted(group, DeleteAction.CASCADE) ? Guarantee.RESTRICT : Guarantee.CURRENT_RULES);
    }
    return new Accepted(cascadeDelete(group, linkAction).replaceStates(group, RowStates.ABSENT));
  }

  Transition readSnapshot(Response.Snapshot snapshot) {
    FamilyState narrowed = this;
    for (RowGroup group : RowGroup.values()) {
      int observed = snapshot.rows().getStates(group);
      int unexpected = observed & ~rows.getStates(group);
      if (unexpected != 0) {
        return new Rejected(classifyUnexpectedStates(group, unexpected));
      }
      if (observed == RowStates.ABSENT || observed == RowStates.UNATTACHED) {
        narrowed = narrowed.replaceStates(group, observed);
      }
    }
    if (snapshot.firstBalance() != -snapshot.secondBalance()) {
      return new Rejected(Guarantee.ATOMICITY);
    }
    return snapshot.secondBalance() == balance
        ? new Accepted(narrowed)
        : new Rejected(Guarantee.SAVED_WRITES);
  }

  /** Returns whether a RESTRICT reference leads to {@code group} or to a CASCADE descendant. */
  boolean isRestricted(RowGroup group, DeleteAction linkAction) {
    for (RowGroup child : RowGroup.values()) {
      DeleteAction action = child.getTable().getAction(linkAction);
      if (rows.includesReference(child, group)
          && (action == DeleteAction.RESTRICT
              || (action == DeleteAction.CASCADE && isRestricted(child, linkAction)))) {
        return true;
      }
    }
    return false;
  }

  Guarantee classifyUnexpectedRow(RowGroup group) {
    boolean wasDeleted = (deletedGroups & (1 << group.getIndex())) != 0;
    return wasDeleted ? Guarantee.NO_REAPPEARANCE : Guarantee.REFUSAL_CHANGES_NOTHING;
  }

  Guarantee classifyMissingRow() {
    return deletedGroups == 0 ? Guarantee.SAVED_WRITES : Guarantee.NO_WRONG_CASCADE;
  }

  private Guarantee classifyUnexpectedStates(RowGroup group, int unexpected) {
    if (!rows.includesPresent(group)) {
      return classifyUnexpectedRow(group);
    }
    if (unexpected > (RowStates.ABSENT | RowStates.UNATTACHED)) {
      return rows.getStates(group) == RowStates.UNATTACHED
          ? Guarantee.NO_REAPPEARANCE
          : Guarantee.SAVED_WRITES;
    }
    boolean isWithinCascade = Integer.bitCount(rows.getStates(group)) > 1;
    return isWithinCascade && group.getTable() == HistoryTable.LINKS
        ? Guarantee.CURRENT_RULES
        : classifyMissingRow();
  }

  private FamilyState cascadeDelete(RowGroup group, DeleteAction linkAction) {
    FamilyState state = doomGroup(group);
    for (RowGroup child : RowGroup.values()) {
      if (rows.includesReference(child, group)) {
        state =
            child.getTable().getAction(linkAction) == DeleteAction.CASCADE
                ? state.cascadeDelete(child, linkAction)
                : state.replaceStates(child, rows.getStates(child) | RowStates.UNATTACHED);
      }
    }
    return state;
  }

  private FamilyState doomGroup(RowGroup group) {
    return new FamilyState(
        rows.addStates(group, RowStates.ABSENT), deletedGroups | (1 << group.getIndex()), balance);
  }

  private FamilyState replaceStates(RowGroup group, int states) {
    return new FamilyState(rows.replaceStates(group, states), deletedGroups, balance);
  }
}
