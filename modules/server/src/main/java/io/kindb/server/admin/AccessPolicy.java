package io.kindb.server.admin;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kindb.catalog.Role;
import io.kindb.sql.role.ScramSecret;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Basic authentication with the cluster's password and any user name, or as a member of pg_monitor.
 * The probes are exempt, because they disclose nothing, and a load balancer should not hold the
 * password.
 *
 * @param passwords absent if none is required
 * @param roleConfirmer brings the role of a name up to date, and is false if it cannot
 */
record AccessPolicy(
    @Nullable Supplier<List<String>> passwords,
    boolean requiresTls,
    Function<String, Optional<Role>> roleFinder,
    Predicate<String> roleConfirmer) {
  /** What a request may read. */
  enum Access {
    NONE,
    /** Nothing, since the role may have been revoked without the node's knowledge. */
    UNCONFIRMED,
    /** Excludes constants, keys and the details of errors. */
    MONITOR,
    FULL
  }

  private static final Set<String> PROBE_PATHS = Set.of("/health", "/ready");
  private static final String SCHEME_PREFIX = "Basic ";

  /** Returns null if the request is allowed. */
  @Nullable Response findRefusal(String path, Access access, boolean isEncrypted) {
    if (PROBE_PATHS.contains(path)) {
      return null;
    }
    if (requiresTls && !isEncrypted) {
      // After a redirect, a client would succeed, and keep sending its password in clear.
      return Response.createText(
          HTTP_FORBIDDEN, "use https:// on this port; only /health and /ready answer plain HTTP");
    }
    return switch (access) {
      case NONE ->
          Response.createText(
              HTTP_UNAUTHORIZED,
              "this path needs the cluster's password, or a member of pg_monitor");
      case UNCONFIRMED ->
          Response.createText(
              HTTP_UNAVAILABLE,
              "the node cannot confirm that its roles are current; use the cluster's password");
      case MONITOR, FULL -> null;
    };
  }

  /** Blocks. {@code authorization} is the header of that name. */
  Access authenticateRequest(String authorization) {
    if (passwords == null) {
      return Access.FULL;
    }
    String[] credentials = parseCredentials(authorization);
    if (credentials == null) {
      return Access.NONE;
    }
    byte[] offeredPassword = credentials[1].getBytes(StandardCharsets.UTF_8);
    return passwords.get().stream()
            .anyMatch(
                password ->
                    MessageDigest.isEqual(
                        offeredPassword, password.getBytes(StandardCharsets.UTF_8)))
        ? Access.FULL
        : authenticateRole(credentials[0], credentials[1]);
  }

  /** Only a request that the node's own catalog accepts causes a request to another node. */
  private Access authenticateRole(String userName, String password) {
    if (!isMonitor(userName, password)) {
      return Access.NONE;
    }
    if (!roleConfirmer.test(userName)) {
      return Access.UNCONFIRMED;
    }
    return isMonitor(userName, password) ? Access.MONITOR : Access.NONE;
  }

  private boolean isMonitor(String userName, String password) {
    return roleFinder
        .apply(userName)
        .filter(role -> role.canLogin() && role.privileges().contains(Role.Privilege.MONITOR))
        .map(Role::scramSecret)
        .flatMap(ScramSecret::parseSecret)
        .filter(secret -> secret.matchesPassword(password))
        .isPresent();
  }

  /** Returns the user name and the password. */
  private static String @Nullable [] parseCredentials(String authorization) {
    if (!authorization.regionMatches(
        /* ignoreCase= */ true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
      return null;
    }
    try {
      byte[] credentials =
          Base64.getDecoder().decode(authorization.substring(SCHEME_PREFIX.length()));
      String[] fields = new String(credentials, StandardCharsets.UTF_8).split(":", 2);
      return fields.length == 2 ? fields : null;
    } catch (IllegalArgumentException _) {
      return null; // The credentials are not Base64.
    }
  }
}
