package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules under which a difference is a documented one, not a defect. */
public enum Explanation {
  /**
   * Both systems refuse the statement with different SQLSTATEs, and PostgreSQL raises the subject's
   * SQLSTATE once the constraints that it reported first are dropped or deferred, or when the
   * statement is limited to one of its rows. For ALTER TABLE, when the table has only one or two of
   * its rows.
   */
  SEVERAL_VIOLATIONS,

  /**
   * PostgreSQL gives exactly the subject's response and rows when the same rows are stored in
   * another order and the same foreign keys are created in another order. An INSERT with DO UPDATE
   * that it refuses with 23505 may also list its tuples in another order.
   */
  ROW_OR_TRIGGER_ORDER,

  /**
   * PostgreSQL raises 23503 between two referential actions of the statement, and gives exactly the
   * subject's response and rows when it checks references after all actions instead.
   */
  CHECK_BEFORE_CASCADE,

  /**
   * The subject refuses a DELETE because a removed row has a RESTRICT reference, or a SET NULL
   * reference in a NOT NULL column. PostgreSQL accepts it because another cascade of the statement
   * removes or changes the referencing row first, at least once the other constraints that it
   * reports are dropped.
   */
  CASCADE_BEFORE_RESTRICT,

  /** The subject refuses a SET NULL action that could fail after its DELETE has committed. */
  REFUSED_SET_NULL("ON DELETE SET NULL on"),

  /** The subject refuses a foreign key between two types, such as integer and numeric. */
  REFUSED_KEY_TYPES("a foreign key from"),

  /** The subject refuses DDL whose backfill a REPEATABLE READ snapshot could not see. */
  REFUSED_AFTER_SNAPSHOT("after a query under REPEATABLE READ");

  private static final String FEATURE_NOT_SUPPORTED = "0A000";

  private final @Nullable String refusalMessage;

  Explanation() {
    refusalMessage = null;
  }

  /**
   * @param refusalMessage a part of the message with which the subject gives 0A000
   */
  Explanation(String refusalMessage) {
    this.refusalMessage = refusalMessage;
  }

  /** Returns the rule for {@code outcome}, if it is a refusal that the documentation lists. */
  static Optional<Explanation> findRefusal(Outcome outcome) {
    return Stream.of(values())
        .filter(
            rule ->
                rule.refusalMessage != null
                    && outcome instanceof Outcome.Failure failure
                    && failure.sqlState().equals(FEATURE_NOT_SUPPORTED)
                    && failure.message().contains(rule.refusalMessage))
        .findFirst();
  }
}
