/**
 * Connects the Raft core to an event loop, the WAL, peers, storage and the state machines, and
 * manages the life cycle of replicas: bootstrap, snapshot installation, removal and checkpoints.
 */
package io.kindb.replication.host;
