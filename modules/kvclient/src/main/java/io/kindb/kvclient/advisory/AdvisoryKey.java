package io.kindb.kvclient.advisory;

/** PostgreSQL's two key spaces: one 64-bit number, or a pair of 32-bit numbers in {@code value}. */
public record AdvisoryKey(long value, boolean pair) {}
