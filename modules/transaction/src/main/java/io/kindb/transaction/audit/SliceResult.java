package io.kindb.transaction.audit;

/** The result of one {@link AuditPass} over some partitions. */
public record SliceResult(AuditReport report, EntryDigest digest) {}
