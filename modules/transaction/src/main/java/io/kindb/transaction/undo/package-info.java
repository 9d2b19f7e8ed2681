/**
 * Lists the deletes that the partitions retain, and undoes one through ordinary transactions. See
 * docs/internals/undo.md for the invariants U1 to U3.
 */
package io.kindb.transaction.undo;
