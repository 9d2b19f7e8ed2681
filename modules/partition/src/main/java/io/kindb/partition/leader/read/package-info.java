/** Answers reads at a timestamp, singly or in batches, and opens pins and snapshot barriers. */
package io.kindb.partition.leader.read;
