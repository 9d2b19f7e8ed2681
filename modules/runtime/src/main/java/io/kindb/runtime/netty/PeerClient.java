package io.kindb.runtime.netty;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/** Calls the services of nodes from a process that is not a node. Its calls block. */
public final class PeerClient implements AutoCloseable {
  private static final int SEND_BUFFER_LIMIT_BYTES = 1 << 20;

  private final CompletableFuture<Promise<Unit>> fatalError = new CompletableFuture<>();
  private final NettyRuntime runtime;

  public PeerClient(String clusterSecret) {
    var options =
        new RuntimeOptions(
            new NodeAddress("", 0),
            1,
            PeerSecurity.createWithoutCertificate(clusterSecret),
            SEND_BUFFER_LIMIT_BYTES,
            fatalError::completeExceptionally);
    runtime = new NettyRuntime(options, null);
    runtime.start();
  }

  /**
   * Throws an {@link UnreachableException} if the node refuses, fails or does not answer in time.
   */
  public <Q, R> R call(Service<Q, R> service, NodeAddress address, Q request, long timeoutMillis) {
    var finished = new CompletableFuture<Promise<R>>();
    EventLoop loop = runtime.getEventLoop(0);
    loop.execute(
        () -> {
          Promise<R> response =
              loop.getMessenger().callAddress(service, address, request, timeoutMillis);
          response.onComplete((_, _) -> finished.complete(response));
        });
    CompletableFuture.anyOf(finished, fatalError).join();
    return finished.join().getValue();
  }

  /** Writes later requests in {@code version}, which the called node has reported as active. */
  public void observeClusterVersion(int version) {
    runtime.getClusterVersion().observeVersion(version, "the cluster");
  }

  @Override
  public void close() {
    runtime.close();
  }
}
