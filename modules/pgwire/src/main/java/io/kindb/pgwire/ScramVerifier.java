package io.kindb.pgwire;

import com.ongres.scram.common.ScramFunctions;
import io.kindb.catalog.Role;
import io.kindb.sql.role.ScramSecret;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks SCRAM proofs against the secrets of the accepted passwords, which share one salt. */
record ScramVerifier(int iterationCount, byte[] salt, Supplier<List<ScramSecret>> secrets) {
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Deriving a secret is slow, so it is repeated only when the passwords change. Thread-safe. */
  private static final class SecretCache implements Supplier<List<ScramSecret>> {
    private final Supplier<List<String>> passwordSource;
    private final byte[] salt = ScramFunctions.salt(ScramSecret.SALT_BYTES, RANDOM);
    private List<String> passwords = List.of();
    private List<ScramSecret> secrets = List.of();

    SecretCache(Supplier<List<String>> passwordSource) {
      this.passwordSource = passwordSource;
    }

    @Override
    public synchronized List<ScramSecret> get() {
      List<String> currentPasswords = passwordSource.get();
      if (!currentPasswords.equals(passwords)) {
        secrets =
            currentPasswords.stream()
                .flatMap(ScramSecret::listPreparedForms)
                .distinct()
                .map(password -> ScramSecret.deriveSecret(password, salt))
                .toList();
        passwords = currentPasswords;
      }
      return secrets;
    }
  }

  static ScramVerifier createForPasswords(Supplier<List<String>> passwordSource) {
    var cache = new SecretCache(passwordSource);
    // The first client must not wait for the derivation.
    var _ = cache.get();
    return new ScramVerifier(ScramSecret.DEFAULT_ITERATION_COUNT, cache.salt, cache);
  }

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
