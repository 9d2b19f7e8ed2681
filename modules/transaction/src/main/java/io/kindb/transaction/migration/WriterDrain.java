package io.kindb.transaction.migration;

import io.kindb.kvclient.ClusterView;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.lock.LockSettings;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.execution.OpenBlocks;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One wait, before a table lock is published, for the {@link OpenBlocks} of every event loop. */
public final class WriterDrain {
  /** New writers wait meanwhile, so an idle transaction must not extend this. */
  private static final long MAX_WAIT_MILLIS = 5_000;

  /** Leaves time to publish the lock, and ends the drain of a node that has failed. */
  private static final long DRAIN_TIMEOUT_MILLIS = MAX_WAIT_MILLIS + 3_000;

  private static final long REQUEST_TIMEOUT_MILLIS = 1_000;
  private static final long POLL_MILLIS = 10;
  private static final Service<Request, Response> SERVICE =
      new Service<>(58, RecordCodec.create(Request.class), RecordCodec.create(Response.class));

  /** Replaces the loop's drain, so an empty {@code tableIds} ends it. */
  @Since(5)
  record Request(List<Integer> tableIds, long lockVersion) {}

  @Since(5)
  record Response(int loopCount, boolean hasWriters) {}

  private final Gateway gateway;
  private final StatementSettings settings;
  private final long startMillis;
  private boolean hasFailed;

  WriterDrain(Gateway gateway, StatementSettings settings) {
    this.gateway = gateway;
    this.settings = settings;
    startMillis = gateway.loop().getMonotonicMillis();
  }

  /** Answers for {@code blocks} on the loop of {@code gateway}. */
  public static void serveRequests(Gateway gateway, OpenBlocks blocks) {
    Messenger.RequestHandler<Request, Response> handler =
        (_, request) -> {
          boolean hasWriters =
              blocks.drainTables(
                  new TreeSet<>(request.tableIds), request.lockVersion, DRAIN_TIMEOUT_MILLIS);
          return Promise.of(new Response(gateway.loopCount(), hasWriters));
        };
    gateway.loop().getMessenger().serve(SERVICE, handler);
  }

  /** See {@link SchemaStaging#drainWriters}. Fails with SQLSTATE 55P03 after the lock timeout. */
  Promise<Unit> drainWriters(List<Integer> tableIds, long lockVersion) {
    return drainNodes(new Request(tableIds, lockVersion))
        .recover(
            failure -> {
              hasFailed = true;
              return drainNodes(new Request(List.of(), 0)).then(_ -> Promise.failed(failure));
            });
  }

  private Promise<Unit> drainNodes(Request request) {
    ClusterView cluster = gateway.cluster();
    return awaitAll(
        cluster.listSqlNodeIds().stream()
            .filter(nodeId -> !cluster.isNodeDeadOrRemoved(nodeId))
            .map(nodeId -> drainNode(nodeId, request)));
  }

  /** The first loop's response tells how many there are. An unreachable node is not awaited. */
  private Promise<Unit> drainNode(int nodeId, Request request) {
    return sendRequest(nodeId, 0, request)
        .then(first -> drainLoops(nodeId, first.loopCount, request))
        .recover(
            failure ->
                failure instanceof UnreachableException ? Promise.done() : Promise.failed(failure));
  }

  private Promise<Unit> drainLoops(int nodeId, int loopCount, Request request) {
    return awaitAll(
        IntStream.range(0, loopCount)
            .mapToObj(index -> Promise.repeatWhile(() -> pollLoop(nodeId, index, request))));
  }

  /** Yields whether to poll again. */
  private Promise<Boolean> pollLoop(int nodeId, int loopIndex, Request request) {
    return sendRequest(nodeId, loopIndex, request)
        .then(response -> response.hasWriters ? awaitNextPoll() : Promise.of(false));
  }

  private Promise<Boolean> awaitNextPoll() {
    settings.cancellation().throwIfCancelled();
    long elapsedMillis = gateway.loop().getMonotonicMillis() - startMillis;
    long lockTimeoutMillis = settings.lockSettings().lockTimeoutMillis();
    if (lockTimeoutMillis > 0 && elapsedMillis >= lockTimeoutMillis) {
      throw LockSettings.createTimeoutError();
    }
    return elapsedMillis >= MAX_WAIT_MILLIS
        ? Promise.of(false)
        : gateway.loop().sleep(POLL_MILLIS).map(_ -> !hasFailed);
  }

  private Promise<Response> sendRequest(int nodeId, int loopIndex, Request request) {
    return gateway
        .loop()
        .getMessenger()
        .call(SERVICE, nodeId, loopIndex, request, REQUEST_TIMEOUT_MILLIS);
  }

  private static Promise<Unit> awaitAll(Stream<Promise<Unit>> drains) {
    return Promise.all(drains.toList()).map(_ -> Unit.VALUE);
  }
}
