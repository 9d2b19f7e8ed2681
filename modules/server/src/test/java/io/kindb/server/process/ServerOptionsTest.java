package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerOptionsTest {
  @Test
  void addressOtherThanLoopbackNeedsBothSecrets() {
    for (Credentials credentials :
        List.of(
            new Credentials(Secret.create(""), Secret.create("")),
            new Credentials(Secret.create("password"), Secret.create("")),
            new Credentials(Secret.create(""), Secret.create("secret")))) {
      assertThatThrownBy(() -> createOptions("0.0.0.0", credentials).checkExposure())
          .hasMessageContaining("needs a client password");
      assertThatCode(createOptions("127.0.0.1", credentials)::checkExposure)
          .doesNotThrowAnyException();
    }
    assertThat(
            createOptions(
                    "0.0.0.0",
                    new Credentials(Secret.create("opensesame"), Secret.create("secret")))
                .toString())
        .doesNotContain("opensesame");
  }

  static ServerOptions createOptions(String listenAddress, Credentials credentials) {
    return new ServerOptions(
        Path.of("unused"),
        new NodeAddress("localhost", 5433),
        InetAddress.ofLiteral(listenAddress),
        new ControlOptions(List.of(), ""),
        new ResourceBudget(ResourceBudget.MIN_MEMORY_BYTES, 1),
        ThreadPlacement.NONE,
        credentials,
        new NodeTls(NodeTls.Mode.OFF, null),
        Duration.ZERO);
  }
}
