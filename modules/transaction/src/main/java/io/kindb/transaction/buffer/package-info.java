/**
 * A transaction's uncommitted writes, and reads of rows that see them. Every index entry that is
 * read here is confirmed at its row (I1).
 */
package io.kindb.transaction.buffer;
