/** Request evaluation on a partition's leader. All state here is lost with leadership. */
package io.kindb.partition.leader;
