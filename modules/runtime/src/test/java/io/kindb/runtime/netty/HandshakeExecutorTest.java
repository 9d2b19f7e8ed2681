package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test queues its tasks while the executor's only thread is blocked. */
@Timeout(60)
class HandshakeExecutorTest {
  private final HandshakeExecutor executor = new HandshakeExecutor("handshake", 1);
  private final Executor startedHandshake = executor.createChannelExecutor(new EmbeddedChannel());
  private final CompletableFuture<Void> unblocked = new CompletableFuture<>();
  private final LinkedBlockingQueue<String> executedNames = new LinkedBlockingQueue<>();

  @BeforeEach
  void blockThread() throws InterruptedException {
    startedHandshake.execute(
        () -> {
          executedNames.add("blocker");
          unblocked.join();
        });
    executedNames.take();
  }

  @AfterEach
  void closeExecutor() {
    unblocked.complete(null);
    executor.close();
  }

  @Test
  void runsStartedHandshakesFirstAndThenAlternatesAmongOpenChannels() throws InterruptedException {
    for (String name : List.of("first", "closed", "second", "third", "fourth")) {
      var channel = new EmbeddedChannel();
      executor.createChannelExecutor(channel).execute(() -> executedNames.add(name));
      if (name.equals("closed")) {
        channel.finish();
      }
    }
    startedHandshake.execute(() -> executedNames.add("started"));
    unblocked.complete(null);

    var names = new ArrayList<String>();
    while (names.size() < 5) {
      names.add(executedNames.take());
    }
    assertThat(names).containsExactly("started", "fourth", "first", "third", "second");
  }

  @Test
  void closesAQueuedHandshakeAtOnce() throws Exception {
    EmbeddedChannel channel = queueHandshake();
    assertThat(channel.pipeline().close().isSuccess()).isTrue();
  }

  @Test
  void limitsTheInputOfAQueuedHandshake() throws Exception {
    EmbeddedChannel channel = queueHandshake();
    channel.pipeline().fireChannelRead(Unpooled.wrappedBuffer(new byte[40_000]));
    assertThat(channel.isOpen()).isFalse();
  }

  /** The server has no certificate, so its handshake would fail if it ran on the calling thread. */
  private EmbeddedChannel queueHandshake() throws Exception {
    SSLEngine client = SSLContext.getDefault().createSSLEngine();
    client.setUseClientMode(true);
    ByteBuffer clientHello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
    client.wrap(ByteBuffer.allocate(0), clientHello);

    SSLEngine server = SSLContext.getDefault().createSSLEngine();
    server.setUseClientMode(false);
    var channel = new EmbeddedChannel();
    channel.pipeline().addLast(new OffloadingSslHandler(server, channel, executor));
    channel.writeInbound(Unpooled.wrappedBuffer(clientHello.flip()));
    assertThat(channel.isOpen()).isTrue();
    return channel;
  }
}
