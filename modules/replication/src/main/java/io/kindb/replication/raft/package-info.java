/**
 * The Raft protocol for one group, without I/O, threads or clocks. {@link
 * io.kindb.replication.raft.RaftGroup} takes messages, ticks and peer liveness events, and acts
 * only through {@link io.kindb.replication.raft.RaftContext}.
 *
 * <p>There are no per-group heartbeats. Instead, the replica that lacks something keeps asking: a
 * leader until every reachable member has its whole log, a follower until its log is committed, and
 * a replica without a leader until it finds one. A group in which nobody asks needs no ticks.
 */
package io.kindb.replication.raft;
