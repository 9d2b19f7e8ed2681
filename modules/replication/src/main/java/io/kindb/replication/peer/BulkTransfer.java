package io.kindb.replication.peer;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Carries a large message in fragments, one at a time, so that it neither overflows the connection
 * nor holds up the heartbeats behind it.
 */
final class BulkTransfer {
  record Fragment(long transferId, int offset, int totalLength, byte[] bytes) {}

  private static final Service<Fragment, Boolean> SERVICE =
      new Service<>(3, RecordCodec.create(Fragment.class), RecordCodec.create(Boolean.class));
  private static final int FRAGMENT_BYTES = 512 << 10;
  private static final long TIMEOUT_MILLIS = 2_000;

  private static final class Assembly {
    final byte[] bytes;
    int length;

    Assembly(int totalLength) {
      bytes = new byte[totalLength];
    }
  }

  private final EventLoop loop;
  private final BiConsumer<Integer, byte[]> receiver;
  private final Map<Long, Assembly> assemblies = new HashMap<>();

  /** {@code receiver} gets the source node id and the content of each complete message. */
  BulkTransfer(EventLoop loop, BiConsumer<Integer, byte[]> receiver) {
    this.loop = loop;
    this.receiver = receiver;
  }

  void start() {
    loop.getMessenger().serve(SERVICE, (nodeId, fragment) -> Promise.of(receive(nodeId, fragment)));
  }

  Promise<Unit> send(int nodeId, int shard, byte[] message) {
    return sendFrom(nodeId, shard, message, loop.getRandom().nextLong(), 0);
  }

  private Promise<Unit> sendFrom(
      int nodeId, int shard, byte[] message, long transferId, int offset) {
    int end = Math.min(message.length, offset + FRAGMENT_BYTES);
    var fragment =
        new Fragment(transferId, offset, message.length, Arrays.copyOfRange(message, offset, end));
    return loop.getMessenger()
        .call(SERVICE, nodeId, shard, fragment, TIMEOUT_MILLIS)
        .then(
            isAccepted -> {
              if (!isAccepted) {
                throw new UnreachableException("nodeId=" + nodeId + " abandoned a transfer");
              }
              return end == message.length
                  ? Promise.done()
                  : sendFrom(nodeId, shard, message, transferId, end);
            });
  }

  private boolean receive(int nodeId, Fragment fragment) {
    if (fragment.offset == 0) {
      assemblies.computeIfAbsent(fragment.transferId, _ -> new Assembly(fragment.totalLength));
    }
    Assembly assembly = assemblies.get(fragment.transferId);
    if (assembly == null || fragment.offset != assembly.length) {
      return assembly != null && fragment.offset < assembly.length;
    }
    System.arraycopy(fragment.bytes, 0, assembly.bytes, fragment.offset, fragment.bytes.length);
    assembly.length += fragment.bytes.length;
    if (assembly.length == assembly.bytes.length) {
      assemblies.remove(fragment.transferId);
      receiver.accept(nodeId, assembly.bytes);
    } else {
      expireIfStalled(fragment.transferId, assembly.length);
    }
    return true;
  }

  private void expireIfStalled(long transferId, int length) {
    loop.schedule(
        2 * TIMEOUT_MILLIS,
        () ->
            assemblies.computeIfPresent(
                transferId, (_, assembly) -> assembly.length == length ? null : assembly));
  }
}
