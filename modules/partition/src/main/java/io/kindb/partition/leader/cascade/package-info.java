/**
 * Deletes rows, applies cascade steps, and keeps the tombstones and stale entries that they leave.
 */
package io.kindb.partition.leader.cascade;
