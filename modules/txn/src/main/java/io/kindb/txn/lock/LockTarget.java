package io.kindb.txn.lock;

import io.kindb.partition.protocol.RowLockMode;

/** A row, or a UNIQUE value's entry prefix, with the mode in which to lock it. */
public record LockTarget(byte[] key, RowLockMode mode) {}
