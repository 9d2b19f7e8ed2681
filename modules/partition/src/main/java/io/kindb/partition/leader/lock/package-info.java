/** Answers the requests for row locks, and ends those of failed gateways. */
package io.kindb.partition.leader.lock;
