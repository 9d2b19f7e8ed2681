package io.kindb.replication;

/** A node's latest {@code usage}, and the {@code state} that its measurements have led to. */
public record DiskReport(DiskState state, DiskUsage usage) {}
