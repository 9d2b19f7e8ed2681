package io.kindb.partition.protocol;

/** A command of a group's Raft log, with its timestamp in the change log (L2). */
public record LoggedEntry(long timestamp, byte[] command) {}
