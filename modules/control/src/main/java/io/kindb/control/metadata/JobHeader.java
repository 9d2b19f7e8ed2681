package io.kindb.control.metadata;

import io.kindb.partition.protocol.TransactionId;

/**
 * Identifies a schema change.
 *
 * @param jobId the first catalog version that the job publishes
 * @param requestId tells the submitter whether the job with that id is its own
 */
public record JobHeader(long jobId, TransactionId requestId, String statement) {}
