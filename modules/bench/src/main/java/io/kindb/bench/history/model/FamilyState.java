package io.kindb.bench.history.model;

import io.kindb.bench.history.model.Transition.Accepted;
import io.kindb.bench.history.model.Transition.Rejected;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one family in the sequential specification.
 *
 * <p>A delete takes effect at one instant. A descendant is then <em>pending deletion</em>: it may
 * be read as present or absent until one read finds it absent. It cannot be re-parented, and
 * accepts only new references that do not restrict, which the cascade reaches too. A reference that
 * will be nulled is treated likewise. A cascade completes at a later instant, which precedes an
 * acknowledgement without a NOTICE and a new insert of its key.
 *
 * @param writtenRows the reference that each group was last given
 * @param deletedGroups one bit for each group that was deleted or pending deletion
 * @param acknowledgedGroups one bit for each group that an acknowledgement showed to be removed or
 *     nulled
 * @param changedKeyGroups one bit for each group whose key has changed since its last insert
 * @param balance the sum of all transfers
 */
public record FamilyState(
    RowStates rows,
    RowStates writtenRows,
    int deletedGroups,
    int acknowledgedGroups,
    int changedKeyGroups,
    long balance) {
  public static final FamilyState EMPTY =
      new FamilyState(RowStates.ALL_ABSENT, RowStates.ALL_ABSENT, 0, 0, 0, 0);

  Transition insertGroup(RowGroup group, @Nullable RowGroup parent, DeleteAction linkAction) {
    if (!rows.includesAbsent(group)) {
      return new Rejected(Guarantee.SAVED_WRITES);
    }
    return new FamilyState(
            rows.completeCascade(group, writtenRows),
            writtenRows,
            deletedGroups,
            acknowledgedGroups & ~group.getMask(),
            changedKeyGroups & ~group.getMask(),
            balance)
        .writeReference(group, parent, linkAction);
  }

  Transition reparentGroup(RowGroup group, RowGroup parent, DeleteAction linkAction) {
    if (!rows.includesPresent(group)) {
      return new Rejected(classifyUnexpectedRow(group));
    }
    boolean setsNull = group.getTable().getAction(linkAction) == DeleteAction.SET_NULL;
    if (rows.includesReference(group, parent) && !hasChangedKey(parent)) {
      return new Accepted(this);
    }
    if (rows.includesAbsent(parent) && !setsNull) {
      return rejectReference(group);
    }
    if (rows.includesAbsent(group)) {
      return new Rejected(Guarantee.CASCADE_COMPLETES);
    }
    return writeReference(group, parent, linkAction);
  }

  Transition changeKey(RowGroup group) {
    return rows.includesPresent(group)
        ? new Accepted(
            new FamilyState(
                rows,
                writtenRows,
                deletedGroups,
                acknowledgedGroups,
                changedKeyGroups | group.getMask(),
                balance))
        : new Rejected(classifyUnexpectedRow(group));
  }

  FamilyState addBalance(long amount) {
    return new FamilyState(
        rows, writtenRows, deletedGroups, acknowledgedGroups, changedKeyGroups, balance + amount);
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

  Transition completeCascade(RowGroup group) {
    if (rows.includesPresent(group)) {
      return new Rejected(Guarantee.ACKNOWLEDGED_CASCADE);
    }
    RowStates completed = rows.completeCascade(group, writtenRows);
    int changedGroups = 0;
    for (RowGroup other : RowGroup.values()) {
      changedGroups |= completed.getStates(other) == rows.getStates(other) ? 0 : other.getMask();
    }
    return new Accepted(
        new FamilyState(
            completed,
            writtenRows,
            deletedGroups,
            acknowledgedGroups | changedGroups,
            changedKeyGroups,
            balance));
  }

  /** Applies a read of only {@code groups}, which yielded {@code snapshot}. */
  Transition readGroups(List<RowGroup> groups, Response.Snapshot snapshot) {
    FamilyState narrowed = this;
    for (RowGroup group : groups) {
      int observed = snapshot.rows().getStates(group);
      int unexpected = observed & ~rows.getStates(group);
      if (unexpected != 0) {
        return new Rejected(classifyUnexpectedStates(group, unexpected));
      }
      if (observed == RowStates.ABSENT || observed == RowStates.UNATTACHED) {
        narrowed = narrowed.replaceStates(group, observed);
      }
    }
    if ((snapshot.originalKeyGroups() & changedKeyGroups) != 0) {
      return new Rejected(Guarantee.SAVED_WRITES);
    }
    if ((snapshot.changedKeyGroups() & ~changedKeyGroups) != 0) {
      return new Rejected(Guarantee.REFUSAL_CHANGES_NOTHING);
    }
    if (groups.contains(RowGroup.ACCOUNT_0)
        && snapshot.firstBalance() != -snapshot.secondBalance()) {
      return new Rejected(Guarantee.ATOMICITY);
    }
    return !groups.contains(RowGroup.ACCOUNT_1) || snapshot.secondBalance() == balance
        ? new Accepted(narrowed)
        : new Rejected(Guarantee.SAVED_WRITES);
  }

  /** Returns whether a reference to the original key of {@code group} may find no row. */
  boolean mayLackOriginalKey(RowGroup group) {
    return rows.includesAbsent(group) || hasChangedKey(group);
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
    if (isAcknowledged(group)) {
      return Guarantee.ACKNOWLEDGED_CASCADE;
    }
    boolean wasDeleted = (deletedGroups & group.getMask()) != 0;
    return wasDeleted ? Guarantee.NO_REAPPEARANCE : Guarantee.REFUSAL_CHANGES_NOTHING;
  }

  Guarantee classifyMissingRow() {
    return deletedGroups == 0 ? Guarantee.SAVED_WRITES : Guarantee.NO_WRONG_CASCADE;
  }

  private boolean isAcknowledged(RowGroup group) {
    return (acknowledgedGroups & group.getMask()) != 0;
  }

  private boolean hasChangedKey(RowGroup group) {
    return (changedKeyGroups & group.getMask()) != 0;
  }

  private Transition writeReference(
      RowGroup group, @Nullable RowGroup parent, DeleteAction linkAction) {
    int reference = RowStates.getReferenceState(group, parent);
    var written =
        new FamilyState(
            rows.replaceStates(group, reference),
            writtenRows.replaceStates(group, reference),
            deletedGroups,
            acknowledgedGroups,
            changedKeyGroups,
            balance);
    if (parent == null || !mayLackOriginalKey(parent)) {
      return new Accepted(written);
    }
    if (!rows.includesPresent(parent) || hasChangedKey(parent)) {
      return rejectReference(group);
    }
    return switch (group.getTable().getAction(linkAction)) {
      case CASCADE -> new Accepted(written.markGroupPendingDelete(group));
      case SET_NULL -> new Accepted(written.replaceStates(group, reference | RowStates.UNATTACHED));
      case RESTRICT -> rejectReference(group);
    };
  }

  private static Transition rejectReference(RowGroup group) {
    return new Rejected(
        group.getTable().isAlwaysRestricting() ? Guarantee.RESTRICT : Guarantee.NO_NEW_CHILD);
  }

  private Guarantee classifyUnexpectedStates(RowGroup group, int unexpected) {
    if (!rows.includesPresent(group)) {
      return classifyUnexpectedRow(group);
    }
    if (unexpected > (RowStates.ABSENT | RowStates.UNATTACHED)) {
      return rows.getStates(group) == RowStates.UNATTACHED
          ? classifyUnexpectedReference(group)
          : Guarantee.SAVED_WRITES;
    }
    boolean isWithinCascade = Integer.bitCount(rows.getStates(group)) > 1;
    return isWithinCascade && group.getTable() == HistoryTable.LINKS
        ? Guarantee.CURRENT_RULES
        : classifyMissingRow();
  }

  private Guarantee classifyUnexpectedReference(RowGroup group) {
    return isAcknowledged(group) ? Guarantee.ACKNOWLEDGED_CASCADE : Guarantee.NO_REAPPEARANCE;
  }

  private FamilyState cascadeDelete(RowGroup group, DeleteAction linkAction) {
    FamilyState state = markGroupPendingDelete(group);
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

  private FamilyState markGroupPendingDelete(RowGroup group) {
    return new FamilyState(
        rows.addStates(group, RowStates.ABSENT),
        writtenRows,
        deletedGroups | group.getMask(),
        acknowledgedGroups,
        changedKeyGroups,
        balance);
  }

  private FamilyState replaceStates(RowGroup group, int states) {
    return new FamilyState(
        rows.replaceStates(group, states),
        writtenRows,
        deletedGroups,
        acknowledgedGroups,
        changedKeyGroups,
        balance);
  }
}
