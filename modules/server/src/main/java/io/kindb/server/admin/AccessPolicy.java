package io.kindb.server.admin;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Basic authentication with any user name. The probes are exempt, because they disclose nothing,
 * and a load balancer should not hold the password.
 *
 * @param passwords absent if none is required
 */
record AccessPolicy(@Nullable Supplier<List<String>> passwords, boolean requiresTls) {
  private static final Set<String> PROBE_PATHS = Set.of("/health", "/ready");
  private static final String SCHEME_PREFIX = "Basic ";

  /** Returns null if the request is allowed. {@code authorization} is the header of that name. */
  @Nullable Response findRefusal(String path, String authorization, boolean isEncrypted) {
    if (PROBE_PATHS.contains(path)) {
      return null;
    }
    if (requiresTls && !isEncrypted) {
      // After a redirect, a client would succeed, and keep sending its password in clear.
      return Response.createText(
          HTTP_FORBIDDEN, "use https:// on this port; only /health and /ready answer plain HTTP");
    }
    if (passwords == null) {
      return null;
    }
    byte[] offeredPassword = parsePassword(authorization);
    return passwords.get().stream()
            .anyMatch(
                password ->
                    MessageDigest.isEqual(
                        offeredPassword, password.getBytes(StandardCharsets.UTF_8)))
        ? null
        : Response.createText(HTTP_UNAUTHORIZED, "this path needs the cluster's password");
  }

  private static byte @Nullable [] parsePassword(String authorization) {
    if (!authorization.regionMatches(
        /* ignoreCase= */ true, 0, SCHEME_PREFIX, 0, SCHEME_PREFIX.length())) {
      return null;
    }
    try {
      byte[] credentials =
          Base64.getDecoder().decode(authorization.substring(SCHEME_PREFIX.length()));
      String[] fields = new String(credentials, StandardCharsets.UTF_8).split(":", 2);
      return fields.length == 2 ? fields[1].getBytes(StandardCharsets.UTF_8) : null;
    } catch (IllegalArgumentException _) {
      return null; // The credentials are not Base64.
    }
  }
}
