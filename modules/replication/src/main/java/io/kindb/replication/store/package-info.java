/**
 * The durable state of replicas, and its recovery.
 *
 * <p>A group's state on a node is its last {@link io.kindb.replication.store.ReplicaImage} plus the
 * WAL records after it. Records and images share one sequence per group, so recovery skips exactly
 * the records that an image includes, and notices a missing one.
 */
package io.kindb.replication.store;
