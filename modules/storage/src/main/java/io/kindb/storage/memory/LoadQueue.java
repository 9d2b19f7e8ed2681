package io.kindb.storage.memory;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Runs one event loop's reads from the disk on a bounded number of worker threads, which leaves
 * workers for the log. Evaluations take turns, so a single row does not wait for a large batch.
 */
final class LoadQueue {
  /** A blocking read. */
  interface Load {
    /** Runs on a worker thread. Returns the hashes of the reads that it has loaded. */
    long[] run(StorageReader loader);
  }

  private static final class Request {
    final List<Load> loads;
    final LongSet loadedHashes;
    final Promise<Unit> done = new Promise<>();
    int startedCount;
    int finishedCount;

    Request(List<Load> loads, LongSet loadedHashes) {
      this.loads = loads;
      this.loadedHashes = loadedHashes;
    }
  }

  private final EventLoop loop;
  private final StorageReader loader;
  private final int maxRunningCount;
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
  private int runningCount;
  private long loadCount;

  LoadQueue(EventLoop loop, StorageReader loader, int maxRunningCount) {
    this.loop = loop;
    this.loader = loader;
    this.maxRunningCount = maxRunningCount;
  }

  long getLoadCount() {
    return loadCount;
  }

  /** Completes when all {@code loads} have run, and their results are in {@code loadedHashes}. */
  Promise<Unit> runLoads(List<Load> loads, LongSet loadedHashes) {
    checkInvariant(!loads.isEmpty(), "an evaluation on loopIndex=%d had no miss", loop.getIndex());
    var request = new Request(loads, loadedHashes);
    waitingRequests.add(request);
    startLoads();
    return request.done;
  }

  private void startLoads() {
    while (runningCount < maxRunningCount && !waitingRequests.isEmpty()) {
      Request request = waitingRequests.remove();
      Load load = request.loads.get(request.startedCount++);
      if (request.startedCount < request.loads.size()) {
        waitingRequests.add(request);
      }
      runningCount++;
      loadCount++;
      loop.executeBlocking(() -> load.run(loader)).onValue(hashes -> finishLoad(request, hashes));
    }
  }

  private void finishLoad(Request request, long[] hashes) {
    runningCount--;
    startLoads();
    request.loadedHashes.addAll(LongList.of(hashes));
    if (++request.finishedCount == request.loads.size()) {
      request.done.complete(Unit.VALUE);
    }
  }
}
