package io.kindb.pgwire;

import org.jspecify.annotations.Nullable;
import io.netty.handler.ssl.SslContext;

/** What all connections of a server share in order to admit a client. Thread-safe. */
record Admission(@Nullable ScramVerifier verifier, @Nullable SslContext sslContext, SessionRegistry sessions) {}
