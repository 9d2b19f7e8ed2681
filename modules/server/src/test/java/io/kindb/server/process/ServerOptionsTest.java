package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import io.kindb.control.ControlOptions;
import java.util.List;
import io.kindb.runtime.NodeAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import java.net.InetAddress;

class ServerOptionsTest {
  @Test
  void addressOtherThanLoopbackNeedsBothSecrets() {
    for (Credentials credentials : List.of(Credentials.NONE, new Credentials("password", ""), new Credentials("", "secret"))) {
      assertThatThrownBy(() -> createOptions("0.0.0.0", credentials)).hasMessageContaining("needs a client password");
      assertThat(createOptions("127.0.0.1", credentials).credentials()).isEqualTo(credentials);
    }
    assertThat(createOptions("0.0.0.0", new Credentials("opensesame", "secret")).toString()).doesNotContain("opensesame");
  }

  private static ServerOptions createOptions(String listenAddress, Credentials credentials) {
    return new ServerOptions(
        Path.of("unused"), new NodeAddress("localhost", 5433), InetAddress.ofLiteral(listenAddress),
        new ControlOptions(List.of(), ""), new ResourceBudget(ResourceBudget.MIN_MEMORY_BYTES, 1), credentials, null);
  }
}
