package io.kindb.pgwire;

import com.ongres.scram.common.ScramFunctions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.Utf8;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of one SCRAM-SHA-256 exchange (RFC 5802), without channel binding. It splits
 * the client's messages itself, because the library rejects the empty user name that libpq sends.
 */
final class ScramExchange {
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*,r=(?<nonce>[!-~&&[^,]]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<unsigned>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_LENGTH = 24;

  private final ScramVerifier verifier;
  private final String encodedHeader;
  private final String clientFirstBare;
  private final String nonce;

  /** Starts an exchange from the body of a SASLInitialResponse. */
  ScramExchange(ScramVerifier verifier, byte[] initialResponse) {
    String prefix = ScramVerifier.MECHANISM.getName() + '\0';
    String body = new String(initialResponse, StandardCharsets.ISO_8859_1);
    int dataOffset = prefix.length() + Integer.BYTES;
    if (!body.startsWith(prefix) || body.length() < dataOffset) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "client selected an invalid SASL authentication mechanism");
    }
    Matcher message =
        matchMessage(
            CLIENT_FIRST,
            Utf8.decode(initialResponse, dataOffset, initialResponse.length - dataOffset));
    this.verifier = verifier;
    encodedHeader = encodeBase64(message.group("header").getBytes(StandardCharsets.UTF_8));
    clientFirstBare = message.group("bare");
    nonce = message.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
  }

  String formatServerFirst() {
    return "r="
        + nonce
        + ",s="
        + encodeBase64(verifier.getSalt())
        + ",i="
        + ScramVerifier.ITERATION_COUNT;
  }

  /** Checks the body of a SASLResponse and returns the server's final message, or throws 28P01. */
  String verifyClientFinal(byte[] response, String userName) {
    Matcher message = matchMessage(CLIENT_FINAL, Utf8.decode(response));
    if (!message.group("binding").equals(encodedHeader) || !message.group("nonce").equals(nonce)) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "SCRAM channel binding or nonce does not match");
    }
    String authMessage =
        clientFirstBare + "," + formatServerFirst() + "," + message.group("unsigned");
    byte[] proof = Base64.getDecoder().decode(message.group("proof"));
    return verifier
        .verifyProof(proof, authMessage)
        .map(signature -> "v=" + encodeBase64(signature))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.INVALID_PASSWORD,
                    "password authentication failed for user \"" + userName + "\""));
  }

  private static Matcher matchMessage(Pattern syntax, String message) {
    Matcher matcher = syntax.matcher(message);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message");
    }
    return matcher;
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }
}
