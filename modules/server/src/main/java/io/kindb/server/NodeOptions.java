package io.kindb.server;

import io.kindb.backup.archive.ObjectStore;
import io.kindb.control.ControlOptions;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.replication.ReplicationOptions;

/** The configuration of a {@link Node}. */
public record NodeOptions(
    ControlOptions control,
    ReplicationOptions replication,
    CascadeThresholds cascades,
    ObjectStore.Factory objectStores) {}
