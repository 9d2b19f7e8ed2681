package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Codec;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Topic;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.runtime.core.Hello;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyRuntimeTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Codec<byte[]> BYTES = RecordCodec.create(byte[].class);
  private static final Service<byte[], byte[]> ECHO = new Service<>(1, BYTES, BYTES);
  private static final Service<byte[], Integer> LOOP_INDEX =
      new Service<>(2, BYTES, RecordCodec.create(Integer.class));

  @TempDir private Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();
  private final LinkedBlockingQueue<Throwable> fatalErrors = new LinkedBlockingQueue<>();
  private NettyRuntime caller;
  private long clusterId = 42;

  @BeforeEach
  void startCaller() throws IOException {
    caller = startNode(1, 3, "secret");
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void callReachesTheLoopOfItsShard() throws IOException {
    startPeer(2, 2, "secret");
    for (int shard = 0; shard < 12; shard++) {
      assertThat(call(shard / 4, LOOP_INDEX, 2, shard, new byte[0]).join()).isEqualTo(shard % 2);
      assertThat(call(shard / 4, LOOP_INDEX, 1, shard, new byte[0]).join()).isEqualTo(shard % 3);
    }
  }

  @Test
  void carriesAMessageLargerThanTheSendBuffer() throws IOException {
    startPeer(2, 1, "secret");
    byte[] payload = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(payload);
    assertThat(Arrays.mismatch(call(0, ECHO, 2, 0, payload).join(), payload)).isEqualTo(-1);
  }

  @Test
  void refusesAnotherSecret() throws IOException {
    startPeer(2, 1, "other");
    assertThatThrownBy(call(0, ECHO, 2, 0, new byte[0])::join)
        .hasCauseInstanceOf(UnreachableException.class);
  }

  @Test
  void refusesAnotherClusterWithTheSameSecret() throws IOException {
    clusterId++;
    startPeer(2, 1, "secret");
    assertThatThrownBy(call(0, ECHO, 2, 0, new byte[0])::join).hasMessageContaining("refused");
  }

  /** Like a node of an earlier release, the caller sends the true cluster id. */
  @Test
  void nodeOfAnOlderClusterVersionRefusesAMemberThatMayRunAnEarlierRelease() throws IOException {
    caller.getClusterVersion().observeCommittedVersion(ClusterVersion.OLDEST);
    startPeer(2, 1, "secret")
        .getClusterVersion()
        .observeCommittedVersion(ClusterVersion.OLDEST - 1);

    assertThatThrownBy(call(0, ECHO, 2, 0, new byte[0])::join).hasMessageContaining("refused");
  }

  /** Releases 0.4.0 and 0.5.0 accept the true id and its complement. */
  @Test
  void maskedClusterIdIsUnknownToEarlierReleases() {
    var hello = new Hello(42, 1, 0, caller.getNetwork().getLocalAddress(), 2);

    assertThat(FullStopUpgrade.maskClusterId(hello).clusterId()).isNotIn(42L, ~42L);
  }

  @Test
  void nodeThatMissedAnActivationReachesAnUpgradedMember() throws IOException {
    caller.getClusterVersion().observeCommittedVersion(ClusterVersion.OLDEST - 1);
    startPeer(2, 1, "secret").getClusterVersion().observeCommittedVersion(ClusterVersion.OLDEST);

    assertThat(call(0, ECHO, 2, 0, new byte[] {7}).join()).containsExactly(7);
  }

  @Test
  void refusesAnotherNodeId() throws IOException {
    caller.getNetwork().setPeerAddress(3, startPeer(2, 1, "secret").getNetwork().getLocalAddress());
    assertThatThrownBy(call(0, ECHO, 3, 0, new byte[0])::join).hasMessageContaining("refused");
  }

  @Test
  void reportsAStoppedPeer() throws Exception {
    NettyRuntime peer = startPeer(2, 1, "secret");
    var disconnectedNodeId = new CompletableFuture<Integer>();
    caller
        .getEventLoop(0)
        .execute(() -> caller.getMessenger(0).addDisconnectListener(disconnectedNodeId::complete));
    call(0, ECHO, 2, 0, new byte[0]).join();
    peer.close();
    assertThat(disconnectedNodeId.get()).isEqualTo(2);
    assertThatThrownBy(call(0, ECHO, 2, 0, new byte[0])::join).hasMessageContaining("refused");
  }

  @Test
  void dropsMessagesWhileAPeerIsStuck() throws IOException {
    NettyRuntime peer = startPeer(2, 1, "secret");
    call(0, ECHO, 2, 0, new byte[0]).join();
    var resumed = new CompletableFuture<Unit>();
    peer.getEventLoop(0).execute(resumed::join);
    CompletableFuture<?>[] responses =
        IntStream.range(0, 64)
            .mapToObj(_ -> call(0, LOOP_INDEX, 2, 0, new byte[1 << 20]))
            .toArray(CompletableFuture[]::new);
    try {
      assertThatThrownBy(CompletableFuture.anyOf(responses)::join)
          .hasMessageContaining("send buffer is full");
    } finally {
      resumed.complete(Unit.VALUE);
    }
  }

  @Test
  void loopStopsReadingWhileItsMessagesWaitForAStuckLoop() throws Exception {
    NettyRuntime peer = startPeer(2, 2, "secret");
    // Any loop may serve the handshake, and a message is lost if that fails.
    call(0, LOOP_INDEX, 2, 0, new byte[0]).join();
    var resumed = new CompletableFuture<Unit>();
    peer.getEventLoop(1).execute(resumed::join);
    try {
      caller
          .getEventLoop(0)
          .execute(
              () -> caller.getMessenger(0).send(new Topic<>(3, BYTES), 2, 1, new byte[2 << 20]));
      CompletableFuture<Integer> unreadResponse;
      do {
        unreadResponse = call(0, LOOP_INDEX, 2, 0, new byte[0]);
        Thread.sleep(200);
      } while (unreadResponse.isDone());

      resumed.complete(Unit.VALUE);
      assertThat(unreadResponse.join()).isZero();
    } finally {
      resumed.complete(Unit.VALUE);
    }
  }

  @Test
  void closesAConnectionThatSendsAnotherProtocol() throws IOException {
    try (var socket = new Socket(LOOPBACK, caller.getNetwork().getLocalAddress().getPeerPort())) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(64);
    }
  }

  @Test
  void runsTasksInTheOrderOfAnIteration() throws InterruptedException {
    var order = new ArrayList<String>();
    var finished = new CountDownLatch(1);
    EventLoop loop = caller.getEventLoop(0);
    loop.execute(
        () -> {
          loop.executeNextIteration(() -> order.add("next turn"));
          loop.executeNextIteration(finished::countDown);
          loop.executeAtEndOfIteration(() -> order.add("end of turn"));
          loop.execute(() -> order.add("task"));
        });
    finished.await();
    assertThat(order).containsExactly("task", "end of turn", "next turn");
  }

  @Test
  void reportsAnExceptionThatEscapesATask() throws InterruptedException {
    caller
        .getEventLoop(1)
        .schedule(0, () -> Promise.failed(new IllegalStateException("escaped")).getValue());
    assertThat(fatalErrors.take()).hasMessage("escaped");
  }

  private <R> CompletableFuture<R> call(
      int loopIndex, Service<byte[], R> service, int nodeId, int shard, byte[] request) {
    EventLoop loop = caller.getEventLoop(loopIndex);
    return LoopFutures.startOperation(
        loop, () -> loop.getMessenger().call(service, nodeId, shard, request, 50_000));
  }

  private NettyRuntime startPeer(int nodeId, int loopCount, String secret) throws IOException {
    NettyRuntime peer = startNode(nodeId, loopCount, secret);
    caller.getNetwork().setPeerAddress(nodeId, peer.getNetwork().getLocalAddress());
    return peer;
  }

  /** The states of a SplittableRandom, which its results reveal, have a constant difference. */
  @Test
  void twoRandomValuesDoNotPredictTheNext() throws Exception {
    EventLoop loop = startNode(9, 1, "secret").getEventLoops().getFirst();
    var values = new CompletableFuture<long[]>();
    loop.execute(() -> values.complete(loop.getRandom().longs(2_000).toArray()));
    long[] states = LongStream.of(values.get()).map(NettyRuntimeTest::invertSplitMix).toArray();
    assertThat(states).doesNotHaveDuplicates();
    assertThat(states[2] - states[1]).isNotEqualTo(states[1] - states[0]);
  }

  private static long invertSplitMix(long value) {
    long state = (value ^ (value >>> 31) ^ (value >>> 62)) * 0x319642b2d24d8ec3L;
    state = (state ^ (state >>> 27) ^ (state >>> 54)) * 0x96de1b173f119089L;
    return state ^ (state >>> 30) ^ (state >>> 60);
  }

  private NettyRuntime startNode(int nodeId, int loopCount, String secret) throws IOException {
    FileSystemDisk disk = FileSystemDisk.open(directory.resolve("node" + nodeId));
    var runtime =
        new NettyRuntime(
            new RuntimeOptions(
                findFreeAddress(),
                loopCount,
                PeerSecurity.createWithoutCertificate(secret),
                64 << 20,
                1 << 20,
                fatalErrors::add),
            disk);
    resources.addAll(List.of(disk, runtime));
    runtime.getNetwork().setIdentity(clusterId, nodeId);
    for (EventLoop loop : runtime.getEventLoops()) {
      loop.getMessenger().serve(ECHO, (_, request) -> Promise.of(request));
      loop.getMessenger().serve(LOOP_INDEX, (_, _) -> Promise.of(loop.getIndex()));
    }
    runtime.start();
    runtime.listen(LOOPBACK);
    return runtime;
  }

  /** Stays below the ephemeral range, whose ports an outgoing connection may take at any time. */
  private static NodeAddress findFreeAddress() throws IOException {
    while (true) {
      var address =
          new NodeAddress(
              LOOPBACK.getHostAddress(), ThreadLocalRandom.current().nextInt(21_000, 22_000));
      try (var _ = new ServerSocket(address.getPeerPort(), 1, LOOPBACK)) {
        return address;
      } catch (BindException _) {
        // The port is in use, so the loop draws another.
      }
    }
  }
}
