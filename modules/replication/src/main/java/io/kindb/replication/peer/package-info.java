/**
 * Liveness and message batching between pairs of nodes.
 *
 * <p>Event loop 0 exchanges heartbeats with the nodes that share a group with this one, and tells
 * all loops when a link goes up or down. Raft messages flow only over links that are up: both sides
 * hear each other, and each has checked that the other's store has not lost writes.
 */
package io.kindb.replication.peer;
