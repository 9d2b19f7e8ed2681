package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** What all connections of a server share in order to admit a client. Thread-safe. */
record Admission(
    @Nullable ScramVerifier verifier,
    @Nullable SslContext sslContext,
    SessionSlots sessionSlots,
    MemoryBudget memoryBudget) {}
