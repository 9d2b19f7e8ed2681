package io.kindb.simulator.model;

import static io.kindb.runtime.Invariants.checkInvariant;

import java.util.ArrayList;
import java.util.List;

/**
 * The row locks that clients were told they held. Two transactions that hold conflicting locks at
 * the same time never both commit (I17), so no increment under a lock is lost.
 */
public final class LockHistory {
  /** PostgreSQL's strengths, from the weakest. */
  public enum Strength {
    KEY_SHARE,
    SHARE,
    NO_KEY_UPDATE,
    UPDATE;

    boolean conflictsWith(Strength other) {
      return switch (this) {
        case KEY_SHARE -> other == UPDATE;
        case SHARE -> other == NO_KEY_UPDATE || other == UPDATE;
        case NO_KEY_UPDATE -> other != KEY_SHARE;
        case UPDATE -> true;
      };
    }
  }

  /**
   * A lock that a statement took.
   *
   * @param grantedNanos when the client got the statement's response
   * @param increments whether the statement also added 1 to the row's value
   */
  public record Grant(int row, Strength strength, long grantedNanos, boolean increments) {}

  private record Hold(int transactionIndex, Grant grant, long commitNanos) {
    boolean excludes(Hold other) {
      return transactionIndex != other.transactionIndex
          && grant.row == other.grant.row
          && grant.strength.conflictsWith(other.grant.strength);
    }

    boolean overlaps(Hold other) {
      return grant.grantedNanos < other.commitNanos && other.grant.grantedNanos < commitNanos;
    }

    @Override
    public String toString() {
      return "%s from %.3f to %.3f ms"
          .formatted(grant.strength, grant.grantedNanos / 1e6, commitNanos / 1e6);
    }
  }

  private final List<Hold> committedHolds = new ArrayList<>();
  private final List<Grant> possibleGrants = new ArrayList<>();
  private int transactionCount;

  /**
   * Records an acknowledged transaction. {@code commitNanos} is when the client sent the statement
   * that committed it, which precedes the grants of an autocommit statement.
   */
  public void recordCommit(List<Grant> grants, long commitNanos) {
    grants.forEach(grant -> committedHolds.add(new Hold(transactionCount, grant, commitNanos)));
    transactionCount++;
  }

  public void recordUnknownOutcome(List<Grant> grants) {
    possibleGrants.addAll(grants);
  }

  /** {@code finalValues} are those of the rows, which all started at 0. */
  public void checkHistory(List<Long> finalValues) {
    for (int index = 0; index < committedHolds.size(); index++) {
      Hold hold = committedHolds.get(index);
      for (Hold earlier : committedHolds.subList(0, index)) {
        if (hold.overlaps(earlier) && hold.excludes(earlier)) {
          throw new AssertionError(
              "two transactions committed that held row=%d: %s, and %s"
                  .formatted(hold.grant.row, earlier, hold));
        }
      }
    }
    List<Grant> committedGrants = committedHolds.stream().map(Hold::grant).toList();
    for (int row = 0; row < finalValues.size(); row++) {
      long minValue = countIncrements(committedGrants, row);
      long maxValue = minValue + countIncrements(possibleGrants, row);
      long value = finalValues.get(row);
      checkInvariant(
          minValue <= value && value <= maxValue,
          "row=%d ends with value=%d outside [%d, %d]",
          row,
          value,
          minValue,
          maxValue);
    }
  }

  private static long countIncrements(List<Grant> grants, int row) {
    return grants.stream().filter(grant -> grant.increments && grant.row == row).count();
  }
}
