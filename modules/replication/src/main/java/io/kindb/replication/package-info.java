/**
 * Replicates many small state machines with Raft. {@code ReplicationNode} is the entry point,
 * {@link io.kindb.replication.ReplicaHost} manages groups, and a {@link
 * io.kindb.replication.StateMachine} sees its group as a {@link io.kindb.replication.Replica}. The
 * subpackages are internal; docs/internals/replication.md describes them.
 */
package io.kindb.replication;
