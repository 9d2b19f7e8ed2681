package io.kindb.server.admin;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.kindb.pgwire.PgServerOptions;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Listens on the admin port. Every path but the two probes needs the password, if there is one. */
public final class AdminServer implements AutoCloseable {
  private final HttpServer server;

  /**
   * @param password empty if none is required
   * @param tlsFiles if given, the port speaks only HTTPS
   */
  public AdminServer(
      InetSocketAddress address,
      String password,
      PgServerOptions.@Nullable TlsFiles tlsFiles,
      StatusSource source) {
    try {
      server = tlsFiles == null ? HttpServer.create(address, 0) : bindHttps(address, tlsFiles);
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
        .setAuthenticator(password.isEmpty() ? null : new PasswordAuthenticator(password));
    server.setExecutor(task -> Thread.ofVirtual().name("admin-http").start(task));
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer bindHttps(InetSocketAddress address, PgServerOptions.TlsFiles files)
      throws IOException {
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(
                    files.certificateChain().toFile(), files.privateKey().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
    return server;
  }
}
