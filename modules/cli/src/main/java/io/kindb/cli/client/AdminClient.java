package io.kindb.cli.client;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.runtime.HandlerException;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.netty.PeerClient;
import java.time.Duration;

/** Sends administrative requests to one node, repeating each until it has a final answer. */
public final class AdminClient implements AutoCloseable {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  /** Covers the start of a node that was launched just before the command. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private static final long RETRY_INTERVAL_MILLIS = 100;

  private final NodeAddress address;
  private final PeerClient client;

  public AdminClient(NodeAddress address, String clusterSecret) {
    this.address = address;
    this.client = new PeerClient(clusterSecret);
  }

  /** Returns neither {@code Retry} nor {@code Refused}, which become a {@link CommandException}. */
  public AdminResponse send(AdminRequest request) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      AdminResponse response = callOnce(request, elapsed.compareTo(CONNECT_TIMEOUT) < 0);
      switch (response) {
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

  @Override
  public void close() {
    client.close();
  }

  private AdminResponse callOnce(AdminRequest request, boolean retryIfUnreachable) {
    try {
      return client.call(AdminRequest.SERVICE, address, request, AdminRequest.TIMEOUT_MILLIS);
    } catch (UnreachableException | HandlerException exception) {
      if (retryIfUnreachable) {
        return new AdminResponse.Retry(exception.toString());
      }
      throw new CommandException(
          "cannot reach a node at %s: check that it runs, that its peer port %d is open and that the cluster secret matches",
          address, address.getPeerPort());
    }
  }
}
