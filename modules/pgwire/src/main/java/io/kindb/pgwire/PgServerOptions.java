package io.kindb.pgwire;

import io.kindb.runtime.MemoryBudget;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link PgServer}.
 *
 * @param passwords each client must prove one of them with SCRAM-SHA-256. If absent, all clients
 *     are trusted, and the server listens only on loopback addresses
 * @param memoryBudget counts large messages and unsent results
 * @param tlsContext if present, clients are offered TLS
 * @param requiresTls whether clients that are not on a loopback address must accept that offer
 * @param isSuspended while it is true, no session starts to process a message
 */
public record PgServerOptions(
    @Nullable Supplier<List<String>> passwords,
    int maxConnections,
    MemoryBudget memoryBudget,
    @Nullable SslContext tlsContext,
    boolean requiresTls,
    BooleanSupplier isSuspended) {
  /** The options of a server that is never suspended. */
  public PgServerOptions(
      @Nullable Supplier<List<String>> passwords,
      int maxConnections,
      MemoryBudget memoryBudget,
      @Nullable SslContext tlsContext,
      boolean requiresTls) {
    this(passwords, maxConnections, memoryBudget, tlsContext, requiresTls, () -> false);
  }
}
