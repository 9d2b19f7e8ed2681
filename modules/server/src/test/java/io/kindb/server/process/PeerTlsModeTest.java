package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Codec;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.runtime.netty.LoopFutures;
import io.kindb.runtime.netty.NettyRuntime;
import io.kindb.runtime.netty.PeerClient;
import io.kindb.runtime.netty.PeerSecurity;
import io.kindb.runtime.netty.RuntimeOptions;
import io.kindb.testing.TestPorts;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls between two runtimes on real sockets, for each combination of TLS modes. */
@Timeout(120)
class PeerTlsModeTest {
  private static final Codec<String> TEXT = RecordCodec.create(String.class);
  private static final Service<String, String> ECHO = new Service<>(1, TEXT, TEXT);
  private static final long CALL_TIMEOUT_MILLIS = 60_000;

  @TempDir private Path directory;
  private final int basePort = TestPorts.findFreePorts();
  private final List<NettyRuntime> nodes = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(NettyRuntime::close);
    assertThat(fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"ON, ON, true", "ON, MIXED, true", "MIXED, OFF, true", "ON, OFF, false"})
  void connectsOnlyCompatibleModes(
      NodeTls.Mode firstMode, NodeTls.Mode secondMode, boolean isCompatible) {
    NettyRuntime first = startNode(firstMode);
    NettyRuntime second = startNode(secondMode);
    assertThat(tryCall(first, second)).isEqualTo(isCompatible);
    assertThat(tryCall(second, first)).isEqualTo(isCompatible);
  }

  @Test
  void acceptsACommandWithoutACertificate() {
    NodeAddress address = startNode(NodeTls.Mode.ON).getNetwork().getLocalAddress();
    try (var client = new PeerClient("secret")) {
      assertThat(client.call(ECHO, address, "text", CALL_TIMEOUT_MILLIS)).isEqualTo("text");
    }
  }

  private static boolean tryCall(NettyRuntime source, NettyRuntime target) {
    EventLoop loop = source.getEventLoop(0);
    NodeAddress address = target.getNetwork().getLocalAddress();
    return LoopFutures.startOperation(
            loop, () -> loop.getMessenger().callAddress(ECHO, address, "text", CALL_TIMEOUT_MILLIS))
        .handle((response, _) -> "text".equals(response))
        .join();
  }

  private NettyRuntime startNode(NodeTls.Mode mode) {
    var address = new NodeAddress("127.0.0.1", basePort + nodes.size());
    var tls = new NodeTls(mode, null);
    var security =
        new PeerSecurity(
            () -> List.of("secret"),
            tls.loadContext(directory, address.host()),
            tls.isRequiredOfPeers());
    var node =
        new NettyRuntime(new RuntimeOptions(address, 1, security, 1 << 20, fatalErrors::add), null);
    nodes.add(node);
    node.getEventLoop(0).getMessenger().serve(ECHO, (_, request) -> Promise.of(request));
    node.start();
    node.listen(InetAddress.ofLiteral(address.host()));
    return node;
  }
}
