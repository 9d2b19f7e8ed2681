/** Snapshot reads: the newest version in storage, corrected by recent before-images in memory. */
package io.kindb.partition.read;
