package io.kindb.cli.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;
import jdk.net.ExtendedSocketOptions;

/**
 * Gives the driver sockets that detect a failed machine within 60 s. A read timeout would also end
 * a long audit or index build. The driver calls only {@link #createSocket()}.
 */
public final class KeepAliveSocketFactory extends SocketFactory {
  private static final int PROBE_INTERVAL_SECONDS = 10;
  private static final int PROBE_COUNT = 5;

  @Override
  public Socket createSocket() throws IOException {
    var socket = new Socket();
    socket.setOption(ExtendedSocketOptions.TCP_KEEPIDLE, PROBE_INTERVAL_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPINTERVAL, PROBE_INTERVAL_SECONDS);
    socket.setOption(ExtendedSocketOptions.TCP_KEEPCOUNT, PROBE_COUNT);
    return socket;
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported, host=" + host);
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException("only unconnected sockets are supported, host=" + host);
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported, host=" + host);
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
    throw new UnsupportedOperationException("only unconnected sockets are supported, host=" + host);
  }
}
