package io.kindb.server.admin;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Listens on the admin port. Every path but the two probes needs the password, if there is one. */
public final class AdminServer implements AutoCloseable {
  private final HttpServer server;

  /**
   * @param passwords absent if none is required
   * @param tlsContext if given, the port speaks only HTTPS
   */
  public AdminServer(
      InetSocketAddress address,
      @Nullable Supplier<List<String>> passwords,
      @Nullable JdkSslContext tlsContext,
      StatusSource source) {
    try {
      server = tlsContext == null ? HttpServer.create(address, 0) : bindHttps(address, tlsContext);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot listen for HTTP on %s:%d: %s"
              .formatted(
                  address.getAddress().getHostAddress(), address.getPort(), exception.getMessage()),
          exception);
    }
    var handler = new AdminHandler(source);
    server
        .createContext("/", handler)
        .setAuthenticator(passwords == null ? null : new PasswordAuthenticator(passwords));
    server.setExecutor(task -> Thread.ofVirtual().name("admin-http").start(task));
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer bindHttps(InetSocketAddress address, JdkSslContext context)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
    return server;
  }
}
