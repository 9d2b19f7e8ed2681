package io.kindb.sql.activity;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One request to every event loop of some nodes. */
record LoopPoll<Q, R extends LoopPoll.Answer>(EventLoop loop, Service<Q, R> service, Q request) {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** The first loop's answer tells how many others there are. */
  interface Answer {
    int loopCount();
  }

  /**
   * Passes each answer on with its node's id. Yields the nodes of which some loop did not answer.
   */
  Promise<SortedSet<Integer>> queryNodes(
      Collection<Integer> nodeIds, BiConsumer<Integer, R> consumer) {
    SortedSet<Integer> unreachableNodeIds = new TreeSet<>();
    var queries = new ArrayList<Promise<Boolean>>();
    for (int nodeId : nodeIds) {
      queries.add(
          queryNode(nodeId, answer -> consumer.accept(nodeId, answer))
              .recover(
                  failure ->
                      failure instanceof UnreachableException
                          ? Promise.of(unreachableNodeIds.add(nodeId))
                          : Promise.failed(failure)));
    }
    return Promise.all(queries).map(_ -> unreachableNodeIds);
  }

  private Promise<Boolean> queryNode(int nodeId, Consumer<R> consumer) {
    return queryLoop(nodeId, 0)
        .then(
            first -> {
              consumer.accept(first);
              return Promise.all(
                  IntStream.range(1, first.loopCount())
                      .mapToObj(loopIndex -> queryLoop(nodeId, loopIndex))
                      .toList());
            })
        .map(
            others -> {
              others.forEach(consumer);
              return true;
            });
  }

  private Promise<R> queryLoop(int nodeId, int loopIndex) {
    return loop.getMessenger().call(service, nodeId, loopIndex, request, TIMEOUT_MILLIS);
  }
}
