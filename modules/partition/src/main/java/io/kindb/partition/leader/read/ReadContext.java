package io.kindb.partition.leader.read;

import io.kindb.partition.read.PinRegistry;
import io.kindb.partition.read.ReadAdmission;
import io.kindb.runtime.NodeRuntime;

/** What the reads of one event loop's partitions share. */
public record ReadContext(
    NodeRuntime runtime,
    PinRegistry pins,
    ReadAdmission readAdmission,
    SnapshotBarriers barriers,
    LoopLeaders leaders) {}
