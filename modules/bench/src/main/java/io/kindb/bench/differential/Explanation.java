package io.kindb.bench.differential;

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

  /**
   * The subject refuses a SET NULL action that could fail after its DELETE has committed. In
   * PostgreSQL's catalog, another constraint depends on a column that such an action clears.
   */
  REFUSED_SET_NULL,

  /**
   * The subject refuses a foreign key between two types, such as integer and numeric. PostgreSQL's
   * catalog has such a key after the statement.
   */
  REFUSED_KEY_TYPES,

  /**
   * The subject refuses a foreign key from or to a generated column, or a change of its type.
   * PostgreSQL's catalog has such a key after the statement, or the statement names such a column.
   */
  REFUSED_GENERATED_COLUMN,

  /**
   * The subject refuses DDL whose backfill a REPEATABLE READ snapshot could not see. PostgreSQL's
   * transaction has that isolation level, and has run a query.
   */
  REFUSED_AFTER_SNAPSHOT
}
