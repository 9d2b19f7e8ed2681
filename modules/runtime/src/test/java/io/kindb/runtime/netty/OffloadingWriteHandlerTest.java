package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
@SuppressWarnings("FutureReturnValueIgnored") // The clients observe the results of writes.
class OffloadingWriteHandlerTest {
  private record Client(Socket socket, Channel channel) {
    byte[] readToEnd() throws IOException {
      try (socket) {
        return socket.getInputStream().readAllBytes();
      }
    }

    void sendBytes(byte... bytes) {
      channel.writeAndFlush(Unpooled.wrappedBuffer(bytes));
    }
  }

  private final LoopGroup group = new LoopGroup("loop", 1);
  private final BlockingQueue<Runnable> ioTasks = new LinkedBlockingQueue<>();
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Channel listener;

  OffloadingWriteHandlerTest() {
    group.getLoop(0).setSender(new SocketSender(ioTasks::add));
    group.start();
    listener =
        new ServerBootstrap()
            .group(group)
            .channel(LoopGroup.getServerChannelClass())
            .childOption(ChannelOption.SO_SNDBUF, 64 << 10)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    OffloadingWriteHandler.install(channel);
                    acceptedChannels.add(channel);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
  }

  @AfterEach
  void stopThreads() {
    group.stop();
    threads.shutdownNow();
  }

  @Test
  void keepsTheOrderOfSmallAndLargeWrites() throws Exception {
    startIoThread();
    byte[] content = createContent(8 << 20);
    var results = new ArrayList<Future<byte[]>>();
    for (Client client : List.of(connect(), connect(), connect(), connect())) {
      var random = new Random(results.size());
      results.add(threads.submit(client::readToEnd));
      group.execute(() -> sendInPieces(client.channel, content, 0, random));
    }
    for (Future<byte[]> result : results) {
      assertThat(result.get()).isEqualTo(content);
    }
  }

  @Test
  void returnsUnsentBytesToTheChannel() throws Exception {
    Client client = connect();
    byte[] content = createContent(1000 * SocketWrite.MAX_BYTES);
    for (int index = 0; index < 1000; index++) {
      var piece =
          Unpooled.wrappedBuffer(content, index * SocketWrite.MAX_BYTES, SocketWrite.MAX_BYTES);
      group.submit(() -> client.channel.writeAndFlush(piece)).sync();
    }
    assertThat(client.channel.isWritable()).isFalse();
    client.channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    assertThat(client.readToEnd()).isEqualTo(content);
  }

  @Test
  void sendsNothingToTheNextOwnerOfADescriptor() throws Exception {
    List<Client> closedClients = List.of(connect(), connect(), connect(), connect());
    group.execute(() -> closedClients.forEach(client -> client.sendBytes((byte) 1)));
    Runnable delayedBatch = ioTasks.take();
    // Netty closes a channel in this way after an error, without the pipeline.
    for (Client client : closedClients) {
      group.submit(() -> client.channel.unsafe().close(client.channel.voidPromise())).sync();
    }
    List<Client> laterClients = List.of(connect(), connect());
    delayedBatch.run();

    for (Client client : laterClients) {
      client.channel.close();
      assertThat(client.readToEnd()).isEmpty();
    }
    for (Client client : closedClients) {
      assertThat(client.readToEnd()).containsExactly(1);
    }
  }

  @Test
  void sendsOnTheLoopWhileTheIoThreadIsBehind() throws Exception {
    var clients = new ArrayList<Client>();
    for (int turn = 0; turn < 8; turn++) {
      List<Client> batch = List.of(connect(), connect(), connect(), connect());
      group.submit(() -> batch.forEach(client -> client.sendBytes((byte) 7))).sync();
      clients.addAll(batch);
    }
    for (Client client : clients) {
      try (Socket socket = client.socket) {
        assertThat(socket.getInputStream().read()).isEqualTo(7);
      }
    }
    assertThat(ioTasks).isNotEmpty();
  }

  private static void sendInPieces(Channel channel, byte[] content, int offset, Random random) {
    if (offset == content.length) {
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    int maxLength = random.nextInt(100) == 0 ? 3 * SocketWrite.MAX_BYTES : 500;
    int length = Math.min(1 + random.nextInt(maxLength), content.length - offset);
    channel.writeAndFlush(Unpooled.wrappedBuffer(content, offset, length));
    // A scheduled task runs in a later turn.
    channel
        .eventLoop()
        .schedule(
            () -> sendInPieces(channel, content, offset + length, random), 0, TimeUnit.SECONDS);
  }

  private static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }

  private void startIoThread() {
    threads.submit(
        () -> {
          while (true) {
            ioTasks.take().run();
          }
        });
  }

  private Client connect() throws IOException, InterruptedException {
    var socket = new Socket();
    socket.setSoTimeout(60_000);
    socket.connect(listener.localAddress());
    return new Client(socket, acceptedChannels.take());
  }
}
