/**
 * Copies a group's state from its leader to another node.
 *
 * <p>The sender reads a storage snapshot on worker threads and sends one chunk at a time. The
 * recipient stages the chunks in a file and leaves its old replica untouched until the file is
 * complete and durable, so a transfer that fails costs the group no voter.
 */
package io.kindb.replication.snapshot;
