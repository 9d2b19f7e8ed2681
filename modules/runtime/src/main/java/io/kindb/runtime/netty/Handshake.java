package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Codec;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.core.Hello;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The three frames that open a connection. Each side proves that it has the cluster secret with an
 * HMAC over both nonces and the {@link Hello}. The connecting side proves it first, so a stranger
 * who connects obtains nothing to test guesses against.
 */
final class Handshake {
  /** Sent by the accepting side. The version is first in every future protocol. */
  private record Challenge(int protocolVersion, byte[] nonce) {}

  private record Transcript(byte[] acceptorNonce, byte[] connectorNonce, Hello hello) {}

  private record Request(byte[] nonce, Hello hello, byte[] proof) {}

  private record Verdict(@Nullable String refusal, byte[] proof) {}

  private enum Role {
    CONNECTOR,
    ACCEPTOR
  }

  /** The peer is not, or does not accept this node as, a member of the same cluster. */
  static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message, null, false, false);
    }
  }

  private static final int PROTOCOL_VERSION = 1;
  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Codec<Challenge> CHALLENGE = RecordCodec.create(Challenge.class);
  private static final Codec<Transcript> TRANSCRIPT = RecordCodec.create(Transcript.class);
  private static final Codec<Request> REQUEST = RecordCodec.create(Request.class);
  private static final Codec<Verdict> VERDICT = RecordCodec.create(Verdict.class);

  private final SecretKeySpec key;
  private final byte[] nonce = new byte[16];
  private @Nullable Transcript transcript;

  Handshake(String clusterSecret) {
    key = new SecretKeySpec(("kindb:" + clusterSecret).getBytes(StandardCharsets.UTF_8), ALGORITHM);
    RANDOM.nextBytes(nonce);
  }

  static byte[] createRefusal(String reason) {
    return VERDICT.encode(new Verdict(reason, new byte[0]));
  }

  byte[] createChallenge() {
    return CHALLENGE.encode(new Challenge(PROTOCOL_VERSION, nonce));
  }

  byte[] answerChallenge(byte[] frame, Hello hello) {
    int peerVersion = new ByteReader(frame).readVarInt();
    if (peerVersion != PROTOCOL_VERSION) {
      throw new RefusedException(
          "the peer has protocolVersion=%d, expected %d".formatted(peerVersion, PROTOCOL_VERSION));
    }
    transcript = new Transcript(CHALLENGE.decode(frame).nonce(), nonce, hello);
    return REQUEST.encode(new Request(nonce, hello, computeProof(Role.CONNECTOR)));
  }

  Hello verifyRequest(byte[] frame) {
    Request request = REQUEST.decode(frame);
    transcript = new Transcript(nonce, request.nonce(), request.hello());
    verifyProof(Role.CONNECTOR, request.proof());
    return request.hello();
  }

  byte[] createAcceptance() {
    return VERDICT.encode(new Verdict(null, computeProof(Role.ACCEPTOR)));
  }

  void verifyVerdict(byte[] frame) {
    Verdict verdict = VERDICT.decode(frame);
    if (verdict.refusal() != null) {
      throw new RefusedException(verdict.refusal());
    }
    verifyProof(Role.ACCEPTOR, verdict.proof());
  }

  private void verifyProof(Role role, byte[] proof) {
    if (!MessageDigest.isEqual(computeProof(role), proof)) {
      throw new RefusedException("the cluster secrets differ");
    }
  }

  private byte[] computeProof(Role role) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update((byte) role.ordinal());
      return mac.doFinal(TRANSCRIPT.encode(requireNonNull(transcript)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", exception);
    }
  }
}
