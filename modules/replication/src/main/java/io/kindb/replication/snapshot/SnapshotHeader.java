package io.kindb.replication.snapshot;

import io.kindb.replication.Configuration;
import io.kindb.replication.raft.EntryId;
import io.kindb.runtime.Since;
import java.util.List;

/**
 * The part of a snapshot that is not in storage.
 *
 * @param term the sender's term
 * @param appliedId the last entry that the snapshot includes
 * @param termStarts the first entry of each recent term up to {@code appliedId}
 */
public record SnapshotHeader(
    long term,
    EntryId appliedId,
    Configuration configuration,
    byte[] state,
    @Since(5) List<EntryId> termStarts) {}
