package io.kindb.runtime.netty;

import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Hello;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/** The end that opened a connection. It holds frames back until the peer has authenticated. */
final class OutgoingLink extends TcpLink {
  private final Hello hello;
  private final boolean needsFullStop;
  private final Connection connection;
  private final ArrayDeque<byte[]> queuedFrames = new ArrayDeque<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private boolean challengeAnswered;
  private boolean isEncrypted;

  OutgoingLink(TcpTransport transport, Hello hello, Connection connection) {
    super(transport);
    needsFullStop = transport.getFullStopUpgrade().appliesTo(hello);
    this.hello = needsFullStop ? FullStopUpgrade.maskClusterId(hello) : hello;
    this.connection = connection;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void sendFrame(byte[] frame, int length) {
    if (!isEstablished()) {
      queuedFrames.add(Arrays.copyOf(frame, length));
      queuedBytes.addAndGet(length);
    } else if (isEncrypted || !transport.isTlsRequired()) {
      super.sendFrame(frame, length);
    } else {
      // The link is older than the requirement.
      getChannel().close();
    }
  }

  @Override
  public boolean hasCapacity(int byteCount) {
    return isEstablished()
        ? super.hasCapacity(byteCount)
        : queuedBytes.get() + byteCount < transport.getSendBufferLimitBytes();
  }

  @Override
  protected void handleHandshakeFrame(byte[] frame) {
    if (!challengeAnswered) {
      challengeAnswered = true;
      isEncrypted = handshake.readChallenge(frame);
      if (isEncrypted) {
        transport
            .getTls()
            .startAsConnector(getChannel(), transport.acceptsPlaintext(), this::sendRequest);
      } else if (transport.isTlsRequired()) {
        throw new Handshake.RefusedException(PeerTls.MODE_MISMATCH_MESSAGE);
      } else {
        sendRequest();
      }
      return;
    }
    verifyResult(frame);
    establish(connection);
    while (!queuedFrames.isEmpty()) {
      byte[] queuedFrame = queuedFrames.remove();
      super.sendFrame(queuedFrame, queuedFrame.length);
    }
  }

  private void verifyResult(byte[] frame) {
    try {
      handshake.verifyResult(frame);
    } catch (Handshake.RefusedException refusal) {
      throw needsFullStop
          ? new Handshake.RefusedException(
              "%s (the peer answered: %s)".formatted(FullStopUpgrade.REFUSAL, refusal.getMessage()))
          : refusal;
    }
  }

  private void sendRequest() {
    byte[] request = handshake.createRequest(hello, PeerTls.exportChannelBinding(getChannel()));
    super.sendFrame(request, request.length);
  }
}
