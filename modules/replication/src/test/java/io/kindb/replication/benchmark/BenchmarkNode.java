package io.kindb.replication.benchmark;

import io.kindb.replication.Replica;
import io.kindb.replication.ReplicaHost;
import io.kindb.replication.ReplicationOptions;
import io.kindb.replication.StateMachine;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.netty.FileSystemDisk;
import io.kindb.runtime.netty.NettyRuntime;
import io.kindb.runtime.netty.PeerSecurity;
import io.kindb.runtime.netty.RuntimeOptions;
import io.kindb.storage.StorageSession;
import io.kindb.storage.rocksdb.RocksStorage;
import io.kindb.storage.rocksdb.StorageMemory;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** A node on real sockets and a real disk, whose state machines only count commands. */
final class BenchmarkNode implements AutoCloseable {
  static final int NODE_COUNT = 4;

  /** The operations that all nodes have completed. */
  static final LongAdder COMPLETED_COUNT = new LongAdder();

  final int nodeId;
  final NettyRuntime runtime;
  private final FileSystemDisk disk;
  private final RocksStorage storage;
  private final ReplicationNode replication;
  private final List<List<CountingStateMachine>> leadersByLoop = new ArrayList<>();

  BenchmarkNode(int nodeId, int loopCount, int basePort, Path directory) {
    this.nodeId = nodeId;
    disk = FileSystemDisk.open(directory.resolve("node" + nodeId));
    storage =
        RocksStorage.open(
            directory.resolve("node" + nodeId + "/storage"),
            new StorageMemory(256 << 20, 8 << 20),
            1);
    var options =
        new RuntimeOptions(
            getAddress(basePort, nodeId),
            loopCount,
            PeerSecurity.createWithoutCertificate(""),
            16 << 20,
            BenchmarkNode::halt);
    runtime = new NettyRuntime(options, disk);
    runtime.getNetwork().setIdentity(1, nodeId);
    for (int peerId = 1; peerId <= NODE_COUNT; peerId++) {
      runtime.getNetwork().setPeerAddress(peerId, getAddress(basePort, peerId));
    }
    runtime.getEventLoops().forEach(_ -> leadersByLoop.add(new ArrayList<>()));
    replication =
        ReplicationNode.open(
            runtime,
            storage,
            ReplicationOptions.DEFAULT,
            (replica, _) -> new CountingStateMachine(replica),
            BenchmarkNode::halt);
    runtime.start();
    runtime.listen(InetAddress.getLoopbackAddress());
  }

  /** Runs {@code operation} on the loop of {@code groupId} and waits for its result. */
  <T> T callHost(int groupId, Function<ReplicaHost, Promise<T>> operation) {
    EventLoop loop = runtime.getEventLoop(groupId);
    var result = new CompletableFuture<T>();
    loop.execute(() -> operation.apply(replication.getHost(loop)).onValue(result::complete));
    return result.join();
  }

  int countLeaders() {
    return runtime.getEventLoops().stream()
        .mapToInt(loop -> callHost(loop.getIndex(), _ -> Promise.of(getLeaders(loop).size())))
        .sum();
  }

  /** Starts a write or a read in a random group that {@code loop} leads. Called on that loop. */
  void startOperation(EventLoop loop, boolean isRead, Runnable onCompletion) {
    List<CountingStateMachine> leaders = getLeaders(loop);
    CountingStateMachine leader = leaders.get(loop.getRandom().nextInt(leaders.size()));
    if (isRead) {
      leader.replica.confirmLeadership().onValue(_ -> complete(onCompletion));
    } else {
      leader.replica.propose(new byte[100]);
      leader.completions.add(onCompletion);
    }
  }

  /** Commits {@code command} in a group that loop 0 leads. */
  void writeCommand(byte[] command) {
    callHost(
        0,
        _ -> {
          var applied = new Promise<Unit>();
          CountingStateMachine leader = leadersByLoop.getFirst().getFirst();
          leader.replica.propose(command);
          leader.completions.add(() -> applied.complete(Unit.VALUE));
          return applied;
        });
  }

  StorageSession getSession(int groupId) {
    return storage.getSession(runtime.getEventLoop(groupId));
  }

  @Override
  public void close() {
    runtime.close();
    replication.close();
    storage.close();
    disk.close();
  }

  private List<CountingStateMachine> getLeaders(EventLoop loop) {
    return leadersByLoop.get(loop.getIndex());
  }

  private static void complete(Runnable onCompletion) {
    COMPLETED_COUNT.increment();
    onCompletion.run();
  }

  private static NodeAddress getAddress(int basePort, int nodeId) {
    return new NodeAddress("127.0.0.1", basePort + nodeId);
  }

  private static void halt(Throwable failure) {
    System.err.println("a node failed: " + failure);
    Runtime.getRuntime().halt(1);
  }

  private final class CountingStateMachine implements StateMachine {
    final Replica replica;
    final ArrayDeque<Runnable> completions = new ArrayDeque<>(2);

    CountingStateMachine(Replica replica) {
      this.replica = replica;
    }

    @Override
    public void apply(long index, byte[] command) {
      if (!completions.isEmpty()) {
        complete(completions.remove());
      }
    }

    @Override
    public byte[] serializeState() {
      return new byte[0];
    }

    @Override
    public void onLeadershipGained() {
      getLeaders(replica.getEventLoop()).add(this);
    }

    @Override
    public void onLeadershipLost() {
      getLeaders(replica.getEventLoop()).remove(this);
      completions.clear();
    }

    @Override
    public void close() {}
  }
}
