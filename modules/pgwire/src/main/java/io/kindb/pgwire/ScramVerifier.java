package io.kindb.pgwire;

import com.ongres.saslprep.SASLprep;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * Checks SCRAM proofs against the accepted passwords, which share one salt. Deriving their keys is
 * slow, so it is repeated only when the passwords change. Thread-safe.
 */
final class ScramVerifier {
  private record Keys(byte[] storedKey, byte[] serverKey) {}

  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BITS = 256;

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
      keys =
          currentPasswords.stream()
              .flatMap(ScramVerifier::listPreparedForms)
              .distinct()
              .map(this::deriveKeys)
              .toList();
      passwords = currentPasswords;
    }
    return keys;
  }

  /**
   * Returns the forms in which clients hash {@code password}. RFC 4013 lists U+200B both as a space
   * and as a character to remove: libpq does the first, and pgjdbc the second. libpq hashes the raw
   * password if SASLprep rejects or empties it, and some drivers always do.
   */
  private static Stream<String> listPreparedForms(String password) {
    return Stream.of(
        password,
        applySaslPrep(password, password),
        applySaslPrep(password.replace('\u200B', ' '), password));
  }

  private static String applySaslPrep(String text, String fallback) {
    try {
      String prepared = new SASLprep().prepareStored(text);
      return prepared.isEmpty() ? fallback : prepared;
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return fallback; // The text has a prohibited character, or none that remains.
    }
  }

  /** The SCRAM library has no way to skip its own preparation for a password that is not ASCII. */
  private byte[] computeSaltedPassword(String preparedPassword) {
    try {
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
          .generateSecret(
              new PBEKeySpec(preparedPassword.toCharArray(), salt, ITERATION_COUNT, KEY_BITS))
          .getEncoded();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot derive a SCRAM key", exception);
    }
  }

  private Keys deriveKeys(String preparedPassword) {
    byte[] saltedPassword = computeSaltedPassword(preparedPassword);
    return new Keys(
        ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
        ScramFunctions.serverKey(MECHANISM, saltedPassword));
  }
}
