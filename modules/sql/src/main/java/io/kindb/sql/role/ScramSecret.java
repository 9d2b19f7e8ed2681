package io.kindb.sql.role;

import com.ongres.saslprep.SASLprep;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/** What a server keeps of a password, to check SCRAM-SHA-256 proofs. */
public record ScramSecret(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
  public static final int DEFAULT_ITERATION_COUNT = 4096;
  public static final int SALT_BYTES = 16;

  private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
  private static final int MAX_CHECKED_ITERATION_COUNT = 100_000;
  private static final int KEY_BITS = 256;
  private static final String SALT_PATTERN =
      "((?:[A-Za-z0-9+/]{4}){1,64}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?)";
  private static final String KEY_PATTERN = "([A-Za-z0-9+/]{43}=)";
  private static final Pattern TEXT_FORMAT =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,8}):%s\\$%s:%s"
              .formatted(SALT_PATTERN, KEY_PATTERN, KEY_PATTERN));

  /** The SCRAM library has no way to skip its own preparation for a password that is not ASCII. */
  public static ScramSecret deriveSecret(String preparedPassword, byte[] salt) {
    return deriveSecret(preparedPassword, salt, DEFAULT_ITERATION_COUNT);
  }

  private static ScramSecret deriveSecret(
      String preparedPassword, byte[] salt, int iterationCount) {
    var specification =
        new PBEKeySpec(preparedPassword.toCharArray(), salt, iterationCount, KEY_BITS);
    try {
      byte[] saltedPassword =
          SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
              .generateSecret(specification)
              .getEncoded();
      return new ScramSecret(
          iterationCount,
          salt,
          ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
          ScramFunctions.serverKey(MECHANISM, saltedPassword));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot derive a SCRAM key", exception);
    }
  }

  /** Returns the form in which PostgreSQL and libpq hash {@code password}. */
  public static String preparePassword(String password) {
    return applySaslPrep(password.replace('\u200B', ' '), password);
  }

  /**
   * Returns the forms in which clients hash {@code password}. RFC 4013 lists U+200B both as a space
   * and as a character to remove: libpq does the first, and pgjdbc the second. libpq hashes the raw
   * password if SASLprep rejects or empties it, and some drivers always do.
   */
  public static Stream<String> listPreparedForms(String password) {
    return Stream.of(password, applySaslPrep(password, password), preparePassword(password));
  }

  /** Returns nothing unless {@code text} has the format of {@link #formatSecret}. */
  public static Optional<ScramSecret> parseSecret(String text) {
    Matcher matcher = TEXT_FORMAT.matcher(text);
    Base64.Decoder decoder = Base64.getDecoder();
    return matcher.matches()
        ? Optional.of(
            new ScramSecret(
                Integer.parseInt(matcher.group(1)),
                decoder.decode(matcher.group(2)),
                decoder.decode(matcher.group(3)),
                decoder.decode(matcher.group(4))))
        : Optional.empty();
  }

  /** Returns the text that PostgreSQL stores, and that psql's {@code \password} sends. */
  public String formatSecret() {
    Base64.Encoder encoder = Base64.getEncoder();
    return "SCRAM-SHA-256$%d:%s$%s:%s"
        .formatted(
            iterationCount,
            encoder.encodeToString(salt),
            encoder.encodeToString(storedKey),
            encoder.encodeToString(serverKey));
  }

  /** Blocks to hash {@code password}. A secret of over 100,000 iterations matches none. */
  public boolean matchesPassword(String password) {
    return iterationCount <= MAX_CHECKED_ITERATION_COUNT
        && MessageDigest.isEqual(
            storedKey, deriveSecret(preparePassword(password), salt, iterationCount).storedKey);
  }

  /** Returns the server's signature if {@code proof} is that of this secret's password. */
  public Optional<byte[]> verifyProof(byte[] proof, String authMessage) {
    return ScramFunctions.verifyClientProof(MECHANISM, proof, storedKey, authMessage)
        ? Optional.of(ScramFunctions.serverSignature(MECHANISM, serverKey, authMessage))
        : Optional.empty();
  }

  private static String applySaslPrep(String text, String fallback) {
    try {
      String prepared = new SASLprep().prepareStored(text);
      return prepared.isEmpty() ? fallback : prepared;
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return fallback; // The text has a prohibited character, or none that remains.
    }
  }
}
