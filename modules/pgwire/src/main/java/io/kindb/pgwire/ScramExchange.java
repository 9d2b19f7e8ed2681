package io.kindb.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.util.TlsServerEndpoint;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SCRAM-SHA-256 or SCRAM-SHA-256-PLUS exchange (RFC 5802). It splits the
 * client's messages itself, because the library rejects the empty user name that libpq sends.
 */
final class ScramExchange {
  private static final String PLAIN_MECHANISM = ScramMechanism.SCRAM_SHA_256.getName();
  private static final String BINDING_MECHANISM = ScramMechanism.SCRAM_SHA_256_PLUS.getName();
  private static final String BINDING_FLAG = "p=" + TlsServerEndpoint.TLS_SERVER_END_POINT;
  private static final Pattern CLIENT_FIRST =
      Pattern.compile(
          "(?<header>(?<flag>n|y|p=[^,]*),,)(?<bare>n=[^,]*,r=(?<nonce>[!-~&&[^,]]+)(,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile(
          "(?<unsigned>c=(?<binding>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int NONCE_LENGTH = 24;

  private final ScramVerifier verifier;
  private final byte @Nullable [] channelBinding;
  private String expectedBinding = "";
  private String clientFirstBare = "";
  private String nonce = "";

  /** {@code channelBinding} is null if the connection has none. */
  ScramExchange(ScramVerifier verifier, byte @Nullable [] channelBinding) {
    this.verifier = verifier;
    this.channelBinding = channelBinding;
  }

  /** Returns the data of AuthenticationSASL. */
  String formatMechanismList() {
    return (channelBinding == null ? "" : BINDING_MECHANISM + '\0') + PLAIN_MECHANISM + "\0\0";
  }

  boolean isStarted() {
    return !nonce.isEmpty();
  }

  /** Reads the body of a SASLInitialResponse, and returns the server's first message. */
  String answerClientFirst(byte[] initialResponse) {
    String body = new String(initialResponse, StandardCharsets.ISO_8859_1);
    byte[] binding = body.startsWith(BINDING_MECHANISM + '\0') ? channelBinding : null;
    String prefix = (binding != null ? BINDING_MECHANISM : PLAIN_MECHANISM) + '\0';
    int dataOffset = prefix.length() + Integer.BYTES;
    if (!body.startsWith(prefix) || body.length() < dataOffset) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION, "client selected an invalid SASL authentication mechanism");
    }
    Matcher message =
        matchMessage(
            CLIENT_FIRST,
            Utf8.decode(initialResponse, dataOffset, initialResponse.length - dataOffset));
    checkBindingFlag(message.group("flag"), binding != null);
    var bindingInput = new ByteArrayOutputStream();
    bindingInput.writeBytes(message.group("header").getBytes(StandardCharsets.UTF_8));
    if (binding != null) {
      bindingInput.writeBytes(binding);
    }
    expectedBinding = encodeBase64(bindingInput.toByteArray());
    clientFirstBare = message.group("bare");
    nonce = message.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    return formatServerFirst();
  }

  /** The flag "y" says that the client was offered no binding, so an offer was removed. */
  private void checkBindingFlag(String flag, boolean isBindingSelected) {
    boolean isValid =
        isBindingSelected
            ? flag.equals(BINDING_FLAG)
            : flag.equals("n") || (flag.equals("y") && channelBinding == null);
    if (!isValid) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "SCRAM channel binding negotiation error");
    }
  }

  private String formatServerFirst() {
    return "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
  }

  /** Checks the body of a SASLResponse and returns the server's final message, or throws 28P01. */
  String verifyClientFinal(byte[] response, String userName) {
    Matcher message = matchMessage(CLIENT_FINAL, Utf8.decode(response));
    if (!message.group("binding").equals(expectedBinding)
        || !message.group("nonce").equals(nonce)) {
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
