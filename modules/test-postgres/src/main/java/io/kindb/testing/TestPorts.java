package io.kindb.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns ports to the local clusters of tests that run in parallel JVMs. */
public final class TestPorts {
  private static final int RESERVED_NODE_COUNT = 8;
  private static final int PEER_PORT_OFFSET = 1000;
  private static final int ADMIN_PORT_OFFSET = 2000;

  /** Each socket reserves a block of ports against other JVMs, until this one exits. */
  private static final List<ServerSocket> PORT_RESERVATIONS = new ArrayList<>();

  private TestPorts() {}

  /** Stays below the ephemeral range, whose ports an outgoing connection may take at any time. */
  public static synchronized int findFreePorts() {
    for (int port = 20_000; port < 21_000 - RESERVED_NODE_COUNT; port += RESERVED_NODE_COUNT + 1) {
      if (tryReservePort(port + RESERVED_NODE_COUNT)
          && IntStream.range(port, port + RESERVED_NODE_COUNT)
              .allMatch(TestPorts::areNodePortsFree)) {
        return port;
      }
    }
    throw new IllegalStateException("no block of ports from 20000 to 20999 is free");
  }

  private static boolean tryReservePort(int port) {
    try {
      return PORT_RESERVATIONS.add(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException _) {
      return false;
    }
  }

  private static boolean areNodePortsFree(int port) {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var _ = new ServerSocket(port, 1, loopback);
        var _ = new ServerSocket(port + PEER_PORT_OFFSET, 1, loopback);
        var _ = new ServerSocket(port + ADMIN_PORT_OFFSET, 1, loopback)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
