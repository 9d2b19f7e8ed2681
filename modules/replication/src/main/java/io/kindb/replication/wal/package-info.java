/**
 * The node's write-ahead log: one sequence of opaque records, shared by all event loops.
 *
 * <p>A position is a byte offset in the endless concatenation of frames. A frame is what one write
 * and one sync carry, and is recovered whole or not at all. Frames fill segment files, which are
 * reused, so that in the steady state a sync changes no file metadata.
 */
package io.kindb.replication.wal;
