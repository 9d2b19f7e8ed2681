package io.kindb.cli.importer;

import io.kindb.cli.client.SqlSession;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.Optional;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Encrypts the source's URL for its row, which a backup copies. The key is in no backup. The stored
 * bytes are a nonce and the output of AES-GCM.
 */
final class UrlCipher {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SecretKeySpec key;

  UrlCipher(SqlSession session) throws SQLException {
    key =
        new SecretKeySpec(
            session.queryRows("SELECT kindb_encryption_key()", row -> row.getBytes(1)).getFirst(),
            "AES");
  }

  byte[] encryptUrl(SourceUrl url) {
    byte[] text = url.getTextWithPassword().getBytes(StandardCharsets.UTF_8);
    var stored = new byte[NONCE_BYTES + text.length + TAG_BITS / Byte.SIZE];
    new SecureRandom().nextBytes(stored);
    try {
      createCipher(Cipher.ENCRYPT_MODE, stored).doFinal(text, 0, text.length, stored, NONCE_BYTES);
      return stored;
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Returns nothing if {@code stored} has another key, as it does in a restored cluster. */
  Optional<SourceUrl> decryptUrl(byte[] stored) {
    try {
      byte[] text =
          createCipher(Cipher.DECRYPT_MODE, stored)
              .doFinal(stored, NONCE_BYTES, stored.length - NONCE_BYTES);
      return Optional.of(new SourceUrl(new String(text, StandardCharsets.UTF_8)));
    } catch (AEADBadTagException _) {
      return Optional.empty();
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private Cipher createCipher(int mode, byte[] stored) throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, stored, 0, NONCE_BYTES));
    return cipher;
  }
}
