package io.kindb.backup.archive;

/** The timestamps in {@code (startTimestamp, endTimestamp]}, whose entries one directory holds. */
public record LogInterval(long startTimestamp, long endTimestamp) {}
