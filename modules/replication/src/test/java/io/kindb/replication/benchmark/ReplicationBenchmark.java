package io.kindb.replication.benchmark;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Measures replication alone, with all nodes in this process. See docs/internals/replication.md.
 *
 * <p>Arguments: an empty directory, a base port, the loop count, the group count, then phases:
 * {@code write=N} and {@code read=N} keep N operations in flight, {@code rate=N} starts N writes a
 * second, {@code move=N} moves a group of N keys, {@code moves=N} moves N empty groups, {@code
 * large=N} commits N MiB at once, {@code idle=0} does nothing, and {@code restart=N} stops node N
 * for two seconds.
 */
public final class ReplicationBenchmark {
  private static final long PHASE_MILLIS = 4_000;
  private static final List<Integer> VOTERS = List.of(1, 2, 3);

  private final List<BenchmarkNode> nodes = new ArrayList<>();
  private final IntFunction<BenchmarkNode> nodeFactory;
  private final int loopCount;
  private final int groupCount;
  private int movedGroupCount;
  private final AtomicInteger phaseNumber = new AtomicInteger();

  private ReplicationBenchmark(Path directory, int basePort, int loopCount, int groupCount) {
    nodeFactory = nodeId -> new BenchmarkNode(nodeId, loopCount, basePort, directory);
    this.loopCount = loopCount;
    this.groupCount = groupCount;
  }

  public static void main(String[] arguments) {
    var benchmark =
        new ReplicationBenchmark(
            Path.of(arguments[0]),
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]));
    measure("bootstrap", benchmark::bootstrap);
    for (String phase : List.of(arguments).subList(4, arguments.length)) {
      benchmark.runPhase(phase, phase.split("=")[0], Integer.parseInt(phase.split("=")[1]));
    }
    benchmark.nodes.forEach(BenchmarkNode::close);
  }

  private void runPhase(String label, String kind, int count) {
    switch (kind) {
      case "write", "read" -> runLoad(label, (node, loop) -> startClients(node, loop, kind, count));
      case "rate" -> runLoad(label, (node, loop) -> startAtRate(node, loop, count));
      case "idle" -> runLoad(label, (_, _) -> {});
      case "move" -> moveFilledGroup(label, count);
      case "moves" -> measure(label, () -> IntStream.range(0, count).forEach(_ -> moveNextGroup()));
      case "large" -> measure(label, () -> nodes.getFirst().writeCommand(new byte[count << 20]));
      case "restart" -> restartNode(count);
      default -> throw new IllegalArgumentException("unknown phase " + label);
    }
  }

  private void bootstrap() {
    IntStream.rangeClosed(1, BenchmarkNode.NODE_COUNT).mapToObj(nodeFactory).forEach(nodes::add);
    for (BenchmarkNode node : nodes) {
      for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
        int firstGroupId = loopIndex;
        node.callHost(
            firstGroupId,
            host -> {
              for (int groupId = firstGroupId; groupId < groupCount; groupId += loopCount) {
                host.bootstrapGroup(groupId, VOTERS, getInitialLeader(groupId));
              }
              return Promise.done();
            });
      }
    }
    awaitLeaders();
  }

  private void runLoad(String label, BiConsumer<BenchmarkNode, EventLoop> generator) {
    for (BenchmarkNode node : nodes.subList(0, VOTERS.size())) {
      node.runtime
          .getEventLoops()
          .forEach(loop -> loop.execute(() -> generator.accept(node, loop)));
    }
    sleep(PHASE_MILLIS / 4);
    measure(label, () -> sleep(PHASE_MILLIS));
    phaseNumber.incrementAndGet();
    sleep(200);
  }

  private void startClients(BenchmarkNode node, EventLoop loop, String kind, int totalCount) {
    int phase = phaseNumber.get();
    boolean isRead = kind.equals("read");
    var client =
        new Runnable() {
          @Override
          public void run() {
            if (phaseNumber.get() == phase) {
              node.startOperation(loop, isRead, this);
            }
          }
        };
    for (int i = 0; i < Math.ceilDiv(totalCount, VOTERS.size() * loopCount); i++) {
      client.run();
    }
  }

  private void startAtRate(BenchmarkNode node, EventLoop loop, int totalPerSecond) {
    int phase = phaseNumber.get();
    long intervalNanos = 1_000_000_000L * VOTERS.size() * loopCount / totalPerSecond;
    var nextNanos = new AtomicLong(loop.getMonotonicNanos());
    Promise.repeatWhile(
        () -> {
          for (; nextNanos.get() < loop.getMonotonicNanos(); nextNanos.addAndGet(intervalNanos)) {
            node.startOperation(loop, /* isRead= */ false, () -> {});
          }
          return loop.sleep(1).map(_ -> phaseNumber.get() == phase);
        });
  }

  private void moveFilledGroup(String label, int keyCount) {
    int groupId = movedGroupCount;
    BenchmarkNode leader = nodes.get(getInitialLeader(groupId) - 1);
    for (int start = 0; start < keyCount; start += 1_000) {
      int firstKey = start;
      leader.callHost(
          groupId,
          _ -> {
            for (int key = firstKey; key < firstKey + 1_000; key++) {
              byte[] bytes =
                  ByteBuffer.allocate(14).putShort((short) groupId).putInt(1).putLong(key).array();
              leader.getSession(groupId).put(bytes, new byte[100]);
            }
            return Promise.done();
          });
    }
    measure(label, this::moveNextGroup);
  }

  private void moveNextGroup() {
    int groupId = movedGroupCount++;
    int leaderId = getInitialLeader(groupId);
    List<Integer> voters = List.of(leaderId, leaderId % VOTERS.size() + 1, 4);
    nodes
        .get(leaderId - 1)
        .callHost(groupId, host -> host.reconfigureGroup(groupId, 0, voters, leaderId));
    BenchmarkNode.COMPLETED_COUNT.increment();
  }

  private void restartNode(int nodeId) {
    measure(
        "stop and failover",
        () -> {
          nodes.remove(nodeId - 1).close();
          awaitLeaders();
        });
    sleep(2_000);
    measure(
        "restart",
        () -> {
          nodes.add(nodeId - 1, nodeFactory.apply(nodeId));
          nodes.get(nodeId - 1).countLeaders();
        });
  }

  private void awaitLeaders() {
    while (nodes.stream().mapToInt(BenchmarkNode::countLeaders).sum() < groupCount) {
      sleep(2);
    }
  }

  private int getInitialLeader(int groupId) {
    return groupId / loopCount % VOTERS.size() + 1;
  }

  private static void measure(String label, Runnable work) {
    long startNanos = System.nanoTime();
    long startCpuNanos = readCpuNanos();
    BenchmarkNode.COMPLETED_COUNT.reset();
    work.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = (readCpuNanos() - startCpuNanos) / 1e9;
    long count = BenchmarkNode.COMPLETED_COUNT.sum();
    System.out.printf(
        "%-18s %6.2f s %6.2f cores %9.0f operations/s %8.2f us CPU per operation, all nodes%n",
        label,
        seconds,
        cpuSeconds / seconds,
        count / seconds,
        count == 0 ? 0 : cpuSeconds * 1e6 / count);
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void sleep(long millis) {
    long deadlineNanos = System.nanoTime() + millis * 1_000_000;
    while (System.nanoTime() < deadlineNanos) {
      LockSupport.parkNanos(deadlineNanos - System.nanoTime());
    }
  }
}
