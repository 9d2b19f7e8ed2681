/**
 * Does the work of tombstones on the leader of their partition. A cascade has no coordinator: each
 * deleted row with children becomes a tombstone where it is stored, and is driven from there.
 *
 * <p>The leader calls this module through {@code CascadeExecutor}, and this module reaches the
 * leader only through {@code TombstoneHandle}. Steps are requests like any other, which the
 * partition of their row evaluates.
 *
 * <p>Nothing here is durable. After a leader change the tombstone is driven again from its
 * remaining entries, which is safe because every step is idempotent (I8).
 */
package io.kindb.cascade;
