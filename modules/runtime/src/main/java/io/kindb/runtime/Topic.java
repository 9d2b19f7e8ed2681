package io.kindb.runtime;

/**
 * A kind of one-way message. Topics and services share one id space: 1 to 19 for replication, 20 to
 * 39 for partitions and transactions, 40 to 59 for control, 60 to 79 for the modules above, and
 * from 80 for the messenger itself.
 */
public record Topic<M>(int id, Codec<M> codec) {}
