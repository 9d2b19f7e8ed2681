package io.kindb.partition.state;

import io.kindb.partition.protocol.LockMode;

/** A lock on a row key or on a prefix of index entries. */
public record RowLock(byte[] key, LockMode mode) {}
