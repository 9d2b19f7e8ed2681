package io.kindb.server.process;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Unit;
import io.kindb.runtime.netty.PeerClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * A temporary cluster inside this process. Its nodes run the classes of the real node, but share no
 * data, secret or peer with it. They listen on free ports of the loopback address.
 */
final class ScratchCluster implements AutoCloseable {
  /** With three replicas, a gateway is then a partition's leader, its follower or neither. */
  private static final int NODE_COUNT = 4;

  private static final int REPLICA_COUNT = 3;
  private static final int PARTITION_COUNT = 16;

  /** Leaves 32 MiB for the memory budget and 11 MiB for RocksDB. The JVM's own part is shared. */
  private static final long NODE_MEMORY_BYTES = 400L << 20;

  /** Enough for calls between loops. */
  private static final int MAX_LOOP_COUNT = 2;

  private static final int MAX_PORT_ATTEMPT_COUNT = 20;
  private static final long START_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_INTERVAL_NANOS = 50_000_000;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerOptions realOptions;
  private final String secret = UUID.randomUUID().toString();
  private final List<NodeAddress> addresses = new ArrayList<>();
  private final List<DataDirectory> directories = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();
  private final CompletableFuture<Unit> failure = new CompletableFuture<>();

  ScratchCluster(ServerOptions realOptions) {
    this.realOptions = realOptions;
  }

  /** Blocks until all nodes accept SQL. */
  void startNodes() {
    for (int index = 0; index < NODE_COUNT; index++) {
      ServerOptions options = createOptions(index);
      directories.add(DataDirectory.open(options.dataDirectory()));
      servers.add(new Server(options, directories.getLast(), failure::completeExceptionally));
      servers.getLast().start();
      addresses.add(options.advertisedAddress());
    }
    initializeCluster();
    for (Server server : servers) {
      server.getStart().orTimeout(START_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS).join();
      server.acceptSessions();
    }
  }

  /** Returns a future that fails with the first fatal error of a node, and never succeeds. */
  CompletableFuture<Unit> getFailure() {
    return failure;
  }

  /**
   * Connects to the node at {@code index} modulo the node count. {@code parameters} are those of a
   * JDBC URL.
   */
  Connection openConnection(int index, String parameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/kindb?%s".formatted(addresses.get(index % NODE_COUNT), parameters),
        "kindb",
        secret);
  }

  @Override
  public void close() {
    servers.forEach(Server::close);
    directories.forEach(DataDirectory::close);
    DataDirectory.deleteScratchDirectory(realOptions.dataDirectory());
  }

  private ServerOptions createOptions(int index) {
    return new ServerOptions(
        realOptions.dataDirectory().resolve(DataDirectory.SCRATCH_DIRECTORY_NAME, "node" + index),
        findFreeAddress(),
        LOOPBACK,
        new ControlOptions(List.copyOf(addresses), ""),
        new ResourceBudget(
            NODE_MEMORY_BYTES, Math.min(MAX_LOOP_COUNT, realOptions.budget().loopCount())),
        ThreadPlacement.NONE,
        new Credentials(Secret.create(secret), Secret.create(secret)),
        realOptions.tls(),
        Duration.ZERO);
  }

  private void initializeCluster() {
    var request = new AdminRequest.Initialize(PARTITION_COUNT, REPLICA_COUNT, NODE_COUNT);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(START_TIMEOUT_MILLIS);
    try (var client = new PeerClient(secret)) {
      while (client.call(AdminRequest.SERVICE, addresses.getLast(), request, START_TIMEOUT_MILLIS)
          instanceof AdminResponse.Retry(String reason)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "the scratch cluster has not formed after timeoutMillis=%d: %s"
                  .formatted(START_TIMEOUT_MILLIS, reason));
        }
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  /** The operating system chooses the highest of the node's three ports. */
  private static NodeAddress findFreeAddress() {
    int adminPortOffset = new NodeAddress("", 0).getAdminPort();
    for (int attemptCount = 1; ; attemptCount++) {
      try (var adminSocket = new ServerSocket(0, 0, LOOPBACK)) {
        var address =
            new NodeAddress(
                LOOPBACK.getHostAddress(), adminSocket.getLocalPort() - adminPortOffset);
        new ServerSocket(address.port(), 0, LOOPBACK).close();
        new ServerSocket(address.getPeerPort(), 0, LOOPBACK).close();
        return address;
      } catch (IOException exception) {
        if (attemptCount == MAX_PORT_ATTEMPT_COUNT) {
          throw new UncheckedIOException(
              "found no free loopback ports in attemptCount=" + attemptCount, exception);
        }
      }
    }
  }
}
