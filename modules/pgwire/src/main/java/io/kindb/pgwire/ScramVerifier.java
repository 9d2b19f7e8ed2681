package io.kindb.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Checks SCRAM proofs against the accepted passwords, which share one salt. Deriving their keys is
 * slow, so it is repeated only when the passwords change. Thread-safe.
 */
final class ScramVerifier {
  private record Keys(byte[] storedKey, byte[] serverKey) {}

  static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;

  private final byte[] salt = ScramFunctions.salt(SALT_BYTES, new SecureRandom());
  private final Supplier<List<String>> passwordSource;
  private List<String> passwords = List.of();
  private List<Keys> keys = List.of();

  ScramVerifier(Supplier<List<String>> passwordSource) {
    this.passwordSource = passwordSource;
    refreshKeys();
  }

  byte[] getSalt() {
    return salt;
  }

  /** Returns the server's signature if {@code proof} is that of an accepted password. */
  Optional<byte[]> verifyProof(byte[] proof, String authMessage) {
    return refreshKeys().stream()
        .filter(
            candidate ->
                ScramFunctions.verifyClientProof(
                    MECHANISM, proof, candidate.storedKey(), authMessage))
        .findFirst()
        .map(proven -> ScramFunctions.serverSignature(MECHANISM, proven.serverKey(), authMessage));
  }

  private synchronized List<Keys> refreshKeys() {
    List<String> currentPasswords = passwordSource.get();
    if (!currentPasswords.equals(passwords)) {
      keys = currentPasswords.stream().map(this::deriveKeys).toList();
      passwords = currentPasswords;
    }
    return keys;
  }

  private Keys deriveKeys(String password) {
    byte[] saltedPassword =
        ScramFunctions.saltedPassword(
            MECHANISM,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            ITERATION_COUNT);
    return new Keys(
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }
}
