package io.kindb.transaction;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.HolderQuery;
import io.kindb.partition.protocol.OutcomeBatch;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Topic;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Records a gateway's requests, and holds back chosen ones to script an interleaving. */
final class RequestGate {
  private final List<PartitionRequest.Envelope> sentRequests = new ArrayList<>();
  private final List<Runnable> heldCalls = new ArrayList<>();
  private Predicate<PartitionRequest.Envelope> isHeld = _ -> false;
  private boolean disownsLocks;

  /** Tells the leaders that all transactions have ended, so that they lose their row locks. */
  void disownLocks() {
    disownsLocks = true;
  }

  void holdRequests(Predicate<PartitionRequest<?>> predicate) {
    holdEnvelopes(envelope -> predicate.test(envelope.request()));
  }

  void holdEnvelopes(Predicate<PartitionRequest.Envelope> predicate) {
    isHeld = predicate;
  }

  /** Returns the first recorded request of {@code type}. */
  PartitionRequest.Envelope findRequest(Class<?> type) {
    return sentRequests.stream()
        .filter(envelope -> type.isInstance(envelope.request()))
        .findFirst()
        .orElseThrow();
  }

  boolean hasHeldRequests() {
    return !heldCalls.isEmpty();
  }

  void releaseRequests() {
    isHeld = _ -> false;
    heldCalls.forEach(Runnable::run);
    heldCalls.clear();
  }

  /** Returns the names of the requests since the last call. */
  List<String> takeRequestNames() {
    List<String> names =
        sentRequests.stream()
            .map(envelope -> envelope.request().getClass().getSimpleName())
            .toList();
    sentRequests.clear();
    return names;
  }

  EventLoop wrapLoop(EventLoop loop) {
    Messenger calling =
        overrideMethod(
            Messenger.class, loop.getMessenger(), "call", arguments -> call(loop, arguments));
    Messenger sending =
        overrideMethod(Messenger.class, calling, "send", arguments -> send(loop, arguments));
    Messenger messenger =
        overrideMethod(Messenger.class, sending, "serve", arguments -> serve(loop, arguments));
    return overrideMethod(EventLoop.class, loop, "getMessenger", _ -> messenger);
  }

  @SuppressWarnings("unchecked")
  private Object serve(EventLoop loop, Object[] arguments) {
    var handler = (Messenger.RequestHandler<Object, Object>) arguments[1];
    loop.getMessenger()
        .serve(
            (Service<Object, Object>) arguments[0],
            (nodeId, request) ->
                disownsLocks && request instanceof HolderQuery query
                    ? Promise.of(new HolderQuery.Answer(query.ids(), 0))
                    : handler.handleRequest(nodeId, request));
    return null;
  }

  /** One held outcome holds its whole batch. */
  @SuppressWarnings("unchecked")
  private Object send(EventLoop loop, Object[] arguments) {
    List<PartitionRequest.Envelope> envelopes =
        arguments[3] instanceof OutcomeBatch batch ? batch.envelopes() : List.of();
    Runnable send =
        () ->
            loop.getMessenger()
                .send(
                    (Topic<Object>) arguments[0],
                    (int) arguments[1],
                    (int) arguments[2],
                    arguments[3]);
    sentRequests.addAll(envelopes);
    if (envelopes.stream().anyMatch(isHeld)) {
      heldCalls.add(send);
    } else {
      send.run();
    }
    return null;
  }

  private Promise<?> call(EventLoop loop, Object[] arguments) {
    return switch (arguments[3]) {
      case ReadBatch batch -> callBatch(loop, arguments, batch);
      case PartitionRequest.Envelope envelope -> callAlone(loop, arguments, envelope);
      default -> callUnrecorded(loop, arguments);
    };
  }

  @SuppressWarnings("unchecked")
  private static Promise<?> callUnrecorded(EventLoop loop, Object[] arguments) {
    return loop.getMessenger()
        .call(
            (Service<Object, ?>) arguments[0],
            (int) arguments[1],
            (int) arguments[2],
            arguments[3],
            (long) arguments[4]);
  }

  /** A batch with a read that is to be held gets no answers, so its reads are sent again alone. */
  private Promise<ReadBatch.Answers> callBatch(
      EventLoop loop, Object[] arguments, ReadBatch batch) {
    List<PartitionRequest.Envelope> envelopes =
        Stream.concat(
                batch.items().stream()
                    .map(item -> new PartitionRequest.Envelope(item.partitionId(), item.request())),
                batch.rowReads().stream().map(RequestGate::convertRowRead))
            .toList();
    if (envelopes.stream().anyMatch(isHeld)) {
      return Promise.of(
          new ReadBatch.Answers(
              1,
              Collections.nCopies(batch.items().size(), null),
              Collections.nCopies(batch.rowReads().size(), null),
              0,
              new long[0]));
    }
    return loop.getMessenger()
        .call(ReadBatch.SERVICE, (int) arguments[1], (int) arguments[2], batch, (long) arguments[4])
        .map(
            answers -> {
              var results = new ArrayList<Object>(answers.responses());
              results.addAll(answers.rows());
              IntStream.range(0, envelopes.size())
                  .filter(index -> results.get(index) != null)
                  .forEach(index -> sentRequests.add(envelopes.get(index)));
              return answers;
            });
  }

  private static PartitionRequest.Envelope convertRowRead(ReadBatch.RowRead read) {
    return new PartitionRequest.Envelope(
        Keys.getPartitionId(read.key()),
        new PartitionRequest.GetRows(
            FenceTag.forTransaction(read.catalogVersion()),
            new ReadTime.Snapshot(read.timestamp(), 0),
            List.of(read.key())));
  }

  private Promise<PartitionResponse> callAlone(
      EventLoop loop, Object[] arguments, PartitionRequest.Envelope envelope) {
    var response = new Promise<PartitionResponse>();
    Runnable call =
        () ->
            loop.getMessenger()
                .call(
                    PartitionRequest.SERVICE,
                    (int) arguments[1],
                    (int) arguments[2],
                    envelope,
                    (long) arguments[4])
                .forwardTo(response);
    sentRequests.add(envelope);
    if (isHeld.test(envelope)) {
      heldCalls.add(call);
    } else {
      call.run();
    }
    return response;
  }

  private static <T> T overrideMethod(
      Class<T> type, T target, String methodName, Function<Object[], Object> override) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (Object _, Method method, Object[] arguments) ->
                method.getName().equals(methodName)
                    ? override.apply(arguments)
                    : method.invoke(target, arguments)));
  }
}
