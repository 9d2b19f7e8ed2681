package io.kindb.cli.client;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Service;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.netty.PeerClient;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Sends administrative requests to one node, repeating each until it has a final answer. */
public final class AdminClient implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  /** Covers the start of a node that was launched just before the command. */
  public static final Duration DEFAULT_CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final NodeAddress address;
  private final PeerClient client;
  private final Duration connectTimeout;

  public AdminClient(NodeAddress address, String clusterSecret) {
    this(address, clusterSecret, DEFAULT_CONNECT_TIMEOUT);
  }

  /** Each request is repeated for {@code connectTimeout} while the node is unreachable. */
  public AdminClient(NodeAddress address, String clusterSecret, Duration connectTimeout) {
    this.address = address;
    this.connectTimeout = connectTimeout;
    this.client = new PeerClient(clusterSecret);
  }

  /** Returns neither {@code Retry} nor {@code Refused}, which become a {@link CommandException}. */
  public AdminResponse send(AdminRequest request) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      AdminResponse response = callOnce(AdminRequest.SERVICE, request, startNanos);
      switch (response) {
        case null -> Thread.sleep(RETRY_INTERVAL_MILLIS);
        case AdminResponse.Refused(String message) -> throw new CommandException("%s", message);
        case AdminResponse.Retry(String message) when elapsed.compareTo(RETRY_TIMEOUT) > 0 ->
            throw new CommandException("no result after %d s: %s", elapsed.toSeconds(), message);
        case AdminResponse.Retry _ -> Thread.sleep(RETRY_INTERVAL_MILLIS);
        default -> {
          return response;
        }
      }
    }
  }

  /** Returns the node's status. Later requests can use the formats of its cluster version. */
  public AdminResponse.Status fetchStatus() throws InterruptedException {
    var status = (AdminResponse.Status) send(new AdminRequest.GetStatus());
    client.observeClusterVersion(status.clusterVersion());
    return status;
  }

  /** Returns neither {@code Pending} nor {@code Failed}. A task may take any time. */
  public BackupResponse send(BackupRequest request) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long answerNanos = startNanos; ; Thread.sleep(RETRY_INTERVAL_MILLIS)) {
      BackupResponse response = callOnce(BackupRequest.SERVICE, request, answerNanos);
      if (response instanceof BackupResponse.Failed(String message)) {
        throw new CommandException("%s", message);
      } else if (response instanceof BackupResponse.Pending) {
        answerNanos = System.nanoTime();
      } else if (response != null) {
        return response;
      }
      if (request instanceof BackupRequest.Command
          && answerNanos - startNanos > RETRY_TIMEOUT.toNanos()) {
        throw new CommandException(
            "no result after %d s: the metadata group or the destination does not answer",
            RETRY_TIMEOUT.toSeconds());
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Returns null if the node is unreachable soon after {@code startNanos}. */
  private <Q, R> @Nullable R callOnce(Service<Q, R> service, Q request, long startNanos) {
    boolean retryIfUnreachable = System.nanoTime() - startNanos < connectTimeout.toNanos();
    try {
      return client.call(service, address, request, AdminRequest.TIMEOUT_MILLIS);
    } catch (UnreachableException | HandlerException exception) {
      if (retryIfUnreachable) {
        return null;
      }
      if (exception instanceof HandlerException) {
        throw new CommandException(
            "the node at %s has failed, see its log: %s", address, exception.getMessage());
      }
      throw new CommandException(
          "cannot reach a node at %s: check that it runs, that its peer port %d is open and that the cluster secret matches",
          address, address.getPeerPort());
    }
  }
}
