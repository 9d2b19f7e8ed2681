package io.kindb.replication.snapshot;

import io.kindb.replication.Configuration;
import io.kindb.replication.raft.EntryId;

/**
 * The part of a snapshot that is not in storage.
 *
 * @param term the sender's term
 * @param appliedId the last entry that the snapshot includes
 */
public record SnapshotHeader(
    long term, EntryId appliedId, Configuration configuration, byte[] state) {}
