package io.kindb.partition.protocol;

/**
 * One row lock of a transaction.
 *
 * @param number increases with each request of the transaction and is never reused, so a repeated
 *     or late message cannot affect a later lock on the same key
 * @param key a row key, or the prefix of a UNIQUE value's entries
 */
public record LockRequest(long number, byte[] key, RowLockMode mode) {}
