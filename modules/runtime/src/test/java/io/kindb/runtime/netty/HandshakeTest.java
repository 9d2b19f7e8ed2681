package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.core.Hello;
import java.util.List;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  private static final Hello HELLO = new Hello(42, 1, 0, new NodeAddress("db1", 5433), 2);
  private static final byte[] BINDING = {1};

  private final Handshake acceptor = new Handshake(List.of("old", "new"));

  @Test
  void answersWithTheSecretThatTheConnectorProved() {
    var connector = new Handshake(List.of("new"));
    assertThat(connector.readChallenge(acceptor.createChallenge(true))).isTrue();

    assertThat(acceptor.verifyRequest(connector.createRequest(HELLO, BINDING), BINDING))
        .isEqualTo(HELLO);
    connector.verifyResult(acceptor.createAcceptance());
  }

  @Test
  void refusesProofFromAnotherTlsSessionOrFromNone() {
    var connector = new Handshake(List.of("old"));
    connector.readChallenge(acceptor.createChallenge(true));

    for (byte[] otherBinding : List.of(new byte[] {2}, new byte[0])) {
      byte[] request = connector.createRequest(HELLO, otherBinding);
      assertThatThrownBy(() -> acceptor.verifyRequest(request, BINDING))
          .isInstanceOf(Handshake.RefusedException.class);
    }
  }
}
