package io.kindb.runtime;

/** A kind of request and its response. See {@link Topic} for the id space. */
public record Service<Q, R>(int id, Codec<Q> requestCodec, Codec<R> responseCodec) {}
