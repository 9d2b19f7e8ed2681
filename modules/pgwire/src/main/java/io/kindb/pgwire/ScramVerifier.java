package io.kindb.pgwire;

import io.kindb.catalog.Role;
import io.kindb.sql.role.ScramSecret;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks SCRAM proofs against the secrets of the accepted passwords, which share one salt. */
record ScramVerifier(int iterationCount, byte[] salt, Supplier<List<ScramSecret>> secrets) {
  /**
   * Returns the verifier of a user, or null if it is trusted. The cluster's password is not
   * accepted for a role, so a role without a password can log in only where the cluster has none.
   */
  static @Nullable ScramVerifier selectVerifier(
      @Nullable Role role, @Nullable ScramVerifier clusterVerifier) {
    if (role != null && role.scramSecret() != null) {
      ScramSecret secret = ScramSecret.parseSecret(role.scramSecret()).orElseThrow();
      return new ScramVerifier(secret.iterationCount(), secret.salt(), () -> List.of(secret));
    }
    return role == null || clusterVerifier == null
        ? clusterVerifier
        : new ScramVerifier(clusterVerifier.iterationCount, clusterVerifier.salt, List::of);
  }

  /** Returns the server's signature if {@code proof} is that of an accepted password. */
  Optional<byte[]> verifyProof(byte[] proof, String authMessage) {
    return secrets.get().stream()
        .flatMap(secret -> secret.verifyProof(proof, authMessage).stream())
        .findFirst();
  }
}
