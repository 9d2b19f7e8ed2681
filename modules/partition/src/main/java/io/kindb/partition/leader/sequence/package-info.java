/** Allocates and sets the values of sequences. */
package io.kindb.partition.leader.sequence;
