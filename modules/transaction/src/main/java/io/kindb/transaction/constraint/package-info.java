/**
 * Enforces primary keys, UNIQUE indexes and foreign keys on a transaction's buffered writes.
 *
 * <p>{@code WriteApplier} buffers writes together with the referential actions that the transaction
 * must perform itself. {@code ConstraintChecker} then turns the buffer into commit conditions. Its
 * reads see the newest state. Everything that a decision to commit depends on is either a
 * condition, which the partitions check again, or is protected by a row lock whose token they
 * verify (I17). A violation is only ever reported from such a read, never from a failed condition.
 */
package io.kindb.transaction.constraint;
