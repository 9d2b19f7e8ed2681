package io.kindb.server.admin;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpPrincipal;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Basic authentication with any user name. The probes are exempt, because they disclose nothing,
 * and a load balancer should not hold the password.
 */
final class PasswordAuthenticator extends BasicAuthenticator {
  private static final Set<String> PROBE_PATHS = Set.of("/health", "/ready");

  private final Supplier<List<String>> passwords;

  PasswordAuthenticator(Supplier<List<String>> passwords) {
    super("KinDB", StandardCharsets.UTF_8);
    this.passwords = passwords;
  }

  @Override
  public Result authenticate(HttpExchange exchange) {
    return PROBE_PATHS.contains(exchange.getRequestURI().getPath())
        ? new Success(new HttpPrincipal("probe", getRealm()))
        : super.authenticate(exchange);
  }

  @Override
  public boolean checkCredentials(String userName, String offeredPassword) {
    byte[] offeredBytes = offeredPassword.getBytes(StandardCharsets.UTF_8);
    return passwords.get().stream()
        .anyMatch(
            password ->
                MessageDigest.isEqual(offeredBytes, password.getBytes(StandardCharsets.UTF_8)));
  }
}
