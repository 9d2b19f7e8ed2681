package io.kindb.pgwire;

import com.ongres.scram.common.ScramFunctions;
import io.kindb.sql.role.ScramSecret;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;

/** The SCRAM secrets of the cluster's passwords. A login never derives one. Thread-safe. */
final class ClusterPasswords {
  private final Supplier<List<String>> passwordSource;
  private final byte[] salt = ScramFunctions.salt(ScramSecret.SALT_BYTES, new SecureRandom());
  private volatile List<ScramSecret> secrets = List.of();

  ClusterPasswords(Supplier<List<String>> passwordSource) {
    this.passwordSource = passwordSource;
    deriveSecrets();
  }

  /** Hashes the current passwords, which is too slow for an event loop. */
  synchronized void deriveSecrets() {
    secrets =
        passwordSource.get().stream()
            .flatMap(ScramSecret::listPreparedForms)
            .distinct()
            .map(password -> ScramSecret.deriveSecret(password, salt))
            .toList();
  }

  ScramVerifier createVerifier() {
    return new ScramVerifier(ScramSecret.DEFAULT_ITERATION_COUNT, salt, () -> secrets);
  }
}
