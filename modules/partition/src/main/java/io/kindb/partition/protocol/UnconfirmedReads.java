package io.kindb.partition.protocol;

import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.Since;
import java.util.List;

/**
 * The condition of an answer whose leaders have not confirmed it: each of {@code quorums} must have
 * followed its term after the request was sent (I6).
 *
 * @param timestamp at least the timestamp of every read
 */
@Since(7)
public record UnconfirmedReads(long timestamp, List<ReadQuorum> quorums) {}
