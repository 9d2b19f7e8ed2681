package io.kindb.replication.peer;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Carries a message with a head of moderate size and a body of any size. The body goes in
 * fragments, one at a time, so that it neither overflows the connection nor holds up the heartbeats
 * behind it.
 */
final class BulkTransfer {
  /** Receives each complete message. The sender gets its response when the result completes. */
  interface Receiver {
    Promise<Unit> receive(int sourceNodeId, byte[] head, byte[] body);
  }

  /** {@code head} is empty in all fragments but the last. */
  record Fragment(long transferId, int offset, int bodyLength, byte[] bytes, byte[] head) {}

  private static final Service<Fragment, Boolean> SERVICE =
      new Service<>(3, RecordCodec.create(Fragment.class), RecordCodec.create(Boolean.class));
  private static final int FRAGMENT_BYTES = 512 << 10;
  private static final long TIMEOUT_MILLIS = 3_000;

  private static final class Assembly {
    final byte[] body;
    int length;

    Assembly(int bodyLength) {
      body = new byte[bodyLength];
    }
  }

  private record Message(long transferId, int nodeId, int shard, byte[] head, byte[] body) {}

  private final EventLoop loop;
  private final Receiver receiver;
  private final Map<Long, Assembly> assemblies = new HashMap<>();

  BulkTransfer(EventLoop loop, Receiver receiver) {
    this.loop = loop;
    this.receiver = receiver;
  }

  void start() {
    loop.getMessenger().serve(SERVICE, this::handleFragment);
  }

  Promise<Unit> send(int nodeId, int shard, byte[] head, byte[] body) {
    return sendFrom(new Message(loop.getRandom().nextLong(), nodeId, shard, head, body), 0);
  }

  private Promise<Unit> sendFrom(Message message, int offset) {
    int end = Math.min(message.body.length, offset + FRAGMENT_BYTES);
    boolean isLast = end == message.body.length;
    var fragment =
        new Fragment(
            message.transferId,
            offset,
            message.body.length,
            Arrays.copyOfRange(message.body, offset, end),
            isLast ? message.head : new byte[0]);
    return loop.getMessenger()
        .call(SERVICE, message.nodeId, message.shard, fragment, TIMEOUT_MILLIS)
        .then(
            isAccepted -> {
              if (!isAccepted) {
                throw new UnreachableException("nodeId=" + message.nodeId + " ended a transfer");
              }
              return isLast ? Promise.done() : sendFrom(message, end);
            });
  }

  private Promise<Boolean> handleFragment(int nodeId, Fragment fragment) {
    if (fragment.bytes.length == fragment.bodyLength) {
      return receiver.receive(nodeId, fragment.head, fragment.bytes).map(_ -> true);
    }
    if (fragment.offset > 0 || assemblies.containsKey(fragment.transferId)) {
      return addFragment(nodeId, fragment);
    }
    // Zeroing a very large array would stall the loop.
    return loop.executeBlocking(() -> new Assembly(fragment.bodyLength))
        .then(
            assembly -> {
              assemblies.putIfAbsent(fragment.transferId, assembly);
              return addFragment(nodeId, fragment);
            });
  }

  private Promise<Boolean> addFragment(int nodeId, Fragment fragment) {
    Assembly assembly = assemblies.get(fragment.transferId);
    if (assembly == null || fragment.offset != assembly.length) {
      return Promise.of(assembly != null && fragment.offset < assembly.length);
    }
    System.arraycopy(fragment.bytes, 0, assembly.body, fragment.offset, fragment.bytes.length);
    assembly.length += fragment.bytes.length;
    if (assembly.length == assembly.body.length) {
      assemblies.remove(fragment.transferId);
      return receiver.receive(nodeId, fragment.head, assembly.body).map(_ -> true);
    }
    expireIfStalled(fragment.transferId, assembly.length);
    return Promise.of(true);
  }

  private void expireIfStalled(long transferId, int length) {
    loop.schedule(
        2 * TIMEOUT_MILLIS,
        () ->
            assemblies.computeIfPresent(
                transferId, (_, assembly) -> assembly.length == length ? null : assembly));
  }
}
