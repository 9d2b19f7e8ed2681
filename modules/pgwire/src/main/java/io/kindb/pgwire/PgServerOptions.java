package io.kindb.pgwire;

import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link PgServer}.
 *
 * @param passwords consulted for each client, which must prove one of them with SCRAM-SHA-256. If
 *     absent, all clients are trusted, and the server listens only on loopback addresses
 * @param messageMemoryBytes the limit on the large messages of all clients together
 * @param tlsContext if present, clients that are not on a loopback address must use TLS
 */
public record PgServerOptions(
    @Nullable Supplier<List<String>> passwords,
    int maxConnections,
    long messageMemoryBytes,
    @Nullable SslContext tlsContext) {}
