package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.runtime.core.Hello;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The three frames that open a connection. Each side proves that it has the cluster secret with an
 * HMAC over both nonces, the {@link Hello} and the channel binding of {@link PeerTls}. The
 * connecting side proves it first, so an unauthenticated peer obtains nothing to test guesses
 * against. The challenge is never encrypted, and says whether TLS starts after it.
 */
final class Handshake {
  /** Sent by the accepting side. The version is first in every future protocol. */
  private record Challenge(int protocolVersion, byte[] nonce, boolean tlsFollows) {}

  private record Transcript(
      byte[] acceptorNonce, byte[] connectorNonce, Hello hello, byte[] channelBinding) {}

  private record Request(byte[] nonce, Hello hello, byte[] proof) {}

  private record Result(@Nullable String refusal, byte[] proof) {}

  private enum Role {
    @Tag(0)
    CONNECTOR,
    @Tag(1)
    ACCEPTOR
  }

  /** The peer is not, or does not accept this node as, a member of the same cluster. */
  static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message, null, false, false);
    }
  }

  /** The version of the handshake and of frames. Messages follow the cluster version instead. */
  private static final int PROTOCOL_VERSION = 3;

  private static final String ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Codec<Challenge> CHALLENGE = RecordCodec.create(Challenge.class);
  private static final Codec<Transcript> TRANSCRIPT = RecordCodec.create(Transcript.class);
  private static final Codec<Role> ROLE = RecordCodec.create(Role.class);
  private static final Codec<Request> REQUEST = RecordCodec.create(Request.class);
  private static final Codec<Result> RESULT = RecordCodec.create(Result.class);

  private final List<String> acceptedSecrets;
  private final byte[] nonce = new byte[16];
  private String secret;
  private byte @Nullable [] acceptorNonce;
  private @Nullable Transcript transcript;

  Handshake(List<String> acceptedSecrets) {
    this.acceptedSecrets = acceptedSecrets;
    secret = acceptedSecrets.getFirst();
    RANDOM.nextBytes(nonce);
  }

  static byte[] createRefusal(String reason) {
    return RESULT.encode(new Result(reason, new byte[0]));
  }

  byte[] createChallenge(boolean tlsFollows) {
    return CHALLENGE.encode(new Challenge(PROTOCOL_VERSION, nonce, tlsFollows));
  }

  /** Returns whether TLS starts after the challenge. */
  boolean readChallenge(byte[] frame) {
    int peerVersion = new ByteReader(frame).readVarInt();
    if (peerVersion != PROTOCOL_VERSION) {
      throw new RefusedException(
          "the peer has protocolVersion=%d, expected %d; these releases cannot run in one cluster"
              .formatted(peerVersion, PROTOCOL_VERSION));
    }
    Challenge challenge = CHALLENGE.decode(frame);
    acceptorNonce = challenge.nonce();
    return challenge.tlsFollows();
  }

  byte[] createRequest(Hello hello, byte[] channelBinding) {
    transcript = new Transcript(requireNonNull(acceptorNonce), nonce, hello, channelBinding);
    return REQUEST.encode(new Request(nonce, hello, computeProof(Role.CONNECTOR, secret)));
  }

  Hello verifyRequest(byte[] frame, byte[] channelBinding) {
    Request request = REQUEST.decode(frame);
    transcript = new Transcript(nonce, request.nonce(), request.hello(), channelBinding);
    secret = findProvenSecret(Role.CONNECTOR, request.proof());
    return request.hello();
  }

  byte[] createAcceptance() {
    return RESULT.encode(new Result(null, computeProof(Role.ACCEPTOR, secret)));
  }

  void verifyResult(byte[] frame) {
    Result result = RESULT.decode(frame);
    if (result.refusal() != null) {
      throw new RefusedException(result.refusal());
    }
    findProvenSecret(Role.ACCEPTOR, result.proof());
  }

  private String findProvenSecret(Role role, byte[] proof) {
    return acceptedSecrets.stream()
        .filter(candidate -> MessageDigest.isEqual(computeProof(role, candidate), proof))
        .findFirst()
        .orElseThrow(() -> new RefusedException("the cluster secrets differ"));
  }

  private byte[] computeProof(Role role, String clusterSecret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(
          new SecretKeySpec(
              ("kindb:" + clusterSecret).getBytes(StandardCharsets.UTF_8), ALGORITHM));
      mac.update(ROLE.encode(role));
      return mac.doFinal(TRANSCRIPT.encode(requireNonNull(transcript)));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException(ALGORITHM + " is unavailable", exception);
    }
  }
}
