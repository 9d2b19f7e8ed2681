package io.kindb.server.admin;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Set;

/**
 * Basic authentication with any user name. The probes are exempt, because they disclose nothing,
 * and a load balancer should not hold the password.
 */
final class PasswordAuthenticator extends BasicAuthenticator {
  private static final Set<String> PROBE_PATHS = Set.of("/health", "/ready");

  private final byte[] password;

  PasswordAuthenticator(String password) {
    super("KinDB", StandardCharsets.UTF_8);
    this.password = password.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public Result authenticate(HttpExchange exchange) {
    return PROBE_PATHS.contains(exchange.getRequestURI().getPath())
        ? new Success(new HttpPrincipal("probe", getRealm()))
        : super.authenticate(exchange);
  }

  @Override
  public boolean checkCredentials(String userName, String offeredPassword) {
    return MessageDigest.isEqual(offeredPassword.getBytes(StandardCharsets.UTF_8), password);
  }
}
