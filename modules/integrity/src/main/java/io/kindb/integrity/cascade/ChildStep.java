package io.kindb.integrity.cascade;

import io.kindb.partition.protocol.PartitionRequest;

/** A step that has been read from a reverse index and is not done yet. */
record ChildStep(TombstoneTask task, TombstoneTask.Page page, PartitionRequest.Step step) {}
