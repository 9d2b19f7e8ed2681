/**
 * The requests that a partition's leader answers. Every request is idempotent: a sender repeats it,
 * unchanged, until it has a response other than {@code NotLeader}.
 */
package io.kindb.partition.protocol;
