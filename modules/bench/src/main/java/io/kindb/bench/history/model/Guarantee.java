package io.kindb.bench.history.model;

/** What a history can violate. docs/guarantees.md gives the exact conditions. */
public enum Guarantee {
  /** An acknowledged write is visible to every later request. */
  SAVED_WRITES,
  /** A delete and a reference that restricts it do not both succeed. */
  RESTRICT,
  /** No new reference to a deleted row is accepted. */
  NO_NEW_CHILD,
  /** Every descendant of a deleted row is removed or nulled within 60 seconds. */
  CASCADE_COMPLETES,
  /** After a delete is acknowledged without a NOTICE, no descendant is read or written. */
  ACKNOWLEDGED_CASCADE,
  /** A removed row or reference is never read again. */
  NO_REAPPEARANCE,
  /** A cascade changes only descendants of the deleted row. */
  NO_WRONG_CASCADE,
  /** A request that starts after acknowledged DDL follows the new rule. */
  CURRENT_RULES,
  /** A refused request has no effect. */
  REFUSAL_CHANGES_NOTHING,
  /** A statement or transaction takes effect once and as a whole, or not at all. */
  ATOMICITY,
  /** Two transactions that hold conflicting row locks at the same time never both commit. */
  MUTUAL_EXCLUSION,
  /** An error is retryable, reports an unknown outcome, or is true of the data. */
  CORRECT_ERRORS
}
