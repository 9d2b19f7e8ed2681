package io.kindb.bench.mix;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** A TCP proxy that sometimes closes a connection instead of forwarding a request or a response. */
final class LossyProxy implements AutoCloseable {
  private static final double LOSS_PROBABILITY = 0.02;

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicInteger lossCount = new AtomicInteger();
  private volatile boolean lossy;

  LossyProxy(int targetPort) throws IOException {
    Thread.startVirtualThread(() -> acceptConnections(targetPort));
  }

  String getHost() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void setLossy(boolean lossy) {
    this.lossy = lossy;
  }

  int getLossCount() {
    return lossCount.get();
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
        Thread.startVirtualThread(() -> forwardBytes(client, server));
        Thread.startVirtualThread(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    var buffer = new byte[1 << 16];
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        if (lossy && ThreadLocalRandom.current().nextDouble() < LOSS_PROBABILITY) {
          lossCount.incrementAndGet();
          return;
        }
        destination.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // The other direction closed both sockets.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
