package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.server.process.NodeTls;
import java.net.InetAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressesTest {
  @ParameterizedTest
  @CsvSource({"db1, 127.0.1.1", "db1.example.com, 127.0.0.1", "db1, ::1"})
  void listensOnAllAddressesIfOwnNameResolvesToLoopback(String host, String address) {
    assertThat(ListenAddresses.selectDefault(host, InetAddress.ofLiteral(address), true))
        .matches(InetAddress::isAnyLocalAddress);
  }

  @ParameterizedTest
  @CsvSource({
    "db1, 192.0.2.1, true",
    "db1, 127.0.1.1, false",
    "db2, 127.0.0.2, true",
    "localhost, 127.0.0.1, true",
    "db1.localhost, 127.0.0.1, true",
    "127.0.1.1, 127.0.1.1, true",
    "::1, ::1, true"
  })
  void otherwiseListensOnResolvedAddress(String host, String address, boolean hasSecrets) {
    InetAddress resolved = InetAddress.ofLiteral(address);
    assertThat(ListenAddresses.selectDefault(host, resolved, hasSecrets)).isEqualTo(resolved);
  }

  @ParameterizedTest
  @CsvSource({
    "10.0.0.1, 10.0.0.1, 10.0.0.1, false, ON",
    "db1, 127.0.1.1, 0.0.0.0, false, ON",
    "127.0.0.1, 127.0.0.1, 0.0.0.0, false, MIXED",
    "127.0.0.1, 127.0.0.1, 127.0.0.1, true, MIXED",
    "127.0.0.1, 127.0.0.1, 127.0.0.1, false, OFF"
  })
  void enablesTlsBeyondLoopback(
      String host,
      String resolvedAddress,
      String listenAddress,
      boolean hasCertificate,
      NodeTls.Mode expectedMode) {
    assertThat(
            ListenAddresses.selectDefaultTlsMode(
                host,
                InetAddress.ofLiteral(resolvedAddress),
                InetAddress.ofLiteral(listenAddress),
                hasCertificate))
        .isEqualTo(expectedMode);
  }
}
