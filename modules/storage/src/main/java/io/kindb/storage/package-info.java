/**
 * The node's ordered key-value store, shared by all its replicas. It has no log of its own: a crash
 * loses an arbitrary suffix of each session's submitted writes since the last flush.
 */
package io.kindb.storage;
