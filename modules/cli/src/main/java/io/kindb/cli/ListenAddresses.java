package io.kindb.cli;

import io.kindb.server.process.NodeTls;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Selects the defaults of {@code --listen} and {@code --tls}, which depend on a node's addresses.
 */
final class ListenAddresses {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenAddresses.class);

  /** The addresses to which installers map a machine's own name in /etc/hosts. */
  private static final List<InetAddress> OWN_NAME_ADDRESSES =
      List.of(InetAddress.ofLiteral("127.0.1.1"), NetUtil.LOCALHOST4, NetUtil.LOCALHOST6);

  private ListenAddresses() {}

  /**
   * Returns {@code resolvedAddress}, unless {@code advertisedHost} is the machine's own name and
   * only this machine resolves it to loopback. A node that has its secrets then listens on all
   * addresses, because the one that its peers use is unknown.
   */
  static InetAddress selectDefault(
      String advertisedHost, InetAddress resolvedAddress, boolean hasSecrets) {
    if (!resolvedAddress.isLoopbackAddress() || isExplicitLoopback(advertisedHost)) {
      return resolvedAddress;
    }
    boolean listensOnAll = hasSecrets && OWN_NAME_ADDRESSES.contains(resolvedAddress);
    LOGGER.warn(
        "--advertise {} resolves to the loopback address {}, so {}. --listen selects an address",
        advertisedHost,
        resolvedAddress.getHostAddress(),
        listensOnAll ? "the node listens on all addresses" : "no other machine can reach the node");
    return listensOnAll ? new InetSocketAddress(0).getAddress() : resolvedAddress;
  }

  /** The peers of a node that advertises loopback may listen only there, and have no TLS. */
  static NodeTls.Mode selectDefaultTlsMode(
      String advertisedHost,
      InetAddress resolvedAddress,
      InetAddress listenAddress,
      boolean hasCertificate) {
    if (listenAddress.isLoopbackAddress()) {
      return hasCertificate ? NodeTls.Mode.MIXED : NodeTls.Mode.OFF;
    }
    return resolvedAddress.isLoopbackAddress() && isExplicitLoopback(advertisedHost)
        ? NodeTls.Mode.MIXED
        : NodeTls.Mode.ON;
  }

  private static boolean isExplicitLoopback(String host) {
    return host.matches("(?i)[\\d.]+|.*:.*|.*\\blocalhost\\d?(\\..*)?|ip6-loopback");
  }
}
