package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.core.AddressBook;
import io.kindb.runtime.core.BoundedHybridClock;
import io.kindb.runtime.core.NodeContext;
import io.kindb.runtime.core.Transport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.net.InetAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The environment of a real node. The loops do not run until {@link #start}, so the constructing
 * thread may first register handlers on all of them.
 */
public final class NettyRuntime implements NodeContext, AutoCloseable {
  private static final int MAX_WORKER_COUNT = 32;

  private final @Nullable Disk disk;
  private final Consumer<Throwable> fatalErrorHandler;
  private final AddressBook addressBook;
  private final HybridClock clock;
  private final MemoryBudget memoryBudget;
  private final ClusterVersion clusterVersion = new ClusterVersion(ClusterVersion.LATEST);
  private final LoopGroup group;
  private final LoopGroup ioGroup;
  private final TcpTransport transport;
  private final List<EventLoop> loops;
  private final List<EventLoop> ioLoops;

  /** Chosen because it wakes the most recently used thread, whose caches are warm. */
  private final ForkJoinPool workers =
      new ForkJoinPool(
          MAX_WORKER_COUNT,
          ForkJoinPool.defaultForkJoinWorkerThreadFactory,
          null,
          /* asyncMode= */ true);

  /** {@code disk} is null in a client, which neither stores anything nor advances any clock. */
  public NettyRuntime(RuntimeOptions options, @Nullable Disk disk) {
    this.disk = disk;
    this.memoryBudget = new MemoryBudget(options.memoryBudgetBytes());
    this.fatalErrorHandler = options.fatalErrorHandler();
    this.addressBook = new AddressBook(options.advertisedAddress());
    this.clock =
        disk == null
            ? new ClientClock()
            : new BoundedHybridClock(
                disk, NettyRuntime::readWallClockMicros, this::executeOnWorker);
    this.group = new LoopGroup("loop", options.loopCount());
    this.ioGroup = new LoopGroup("io", Math.ceilDiv(options.loopCount(), LOOPS_PER_IO_LOOP));
    int ioLoopCount = NodeContext.countIoLoops(options.loopCount());
    this.transport = new TcpTransport(this, ioLoopCount == 0 ? group : ioGroup, options);
    this.loops = createLoops(group, 0, options.loopCount());
    this.ioLoops = ioLoopCount == 0 ? loops : createLoops(ioGroup, loops.size(), ioLoopCount);
  }

  private List<EventLoop> createLoops(LoopGroup threads, int firstIndex, int count) {
    return IntStream.range(0, count)
        .<EventLoop>mapToObj(
            offset -> new NettyLoop(firstIndex + offset, this, threads, threads.getLoop(offset)))
        .toList();
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Starts the loops. */
  public void start() {
    ioGroup.start();
    group.start();
  }

  /** Accepts peers on the advertised peer port. Called after {@link #start}, outside the loops. */
  public void listen(InetAddress listenAddress) {
    transport.listen(listenAddress, addressBook.getLocalAddress().getPeerPort());
  }

  public EventLoopGroup getEventLoopGroup() {
    return group;
  }

  /** Returns the thread that makes system calls for the loop {@code loopIndex}. */
  public io.netty.channel.EventLoop getIoExecutor(int loopIndex) {
    return ioGroup.getLoop(loopIndex / LOOPS_PER_IO_LOOP);
  }

  public Class<? extends ServerChannel> getServerChannelClass() {
    return LoopGroup.getServerChannelClass();
  }

  /** Returns the loop on whose thread {@code channel}, a channel of this runtime's group, runs. */
  public EventLoop getEventLoop(Channel channel) {
    return loops.get(group.getIndex(channel.eventLoop()));
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return loops;
  }

  @Override
  public List<EventLoop> getIoLoops() {
    return ioLoops;
  }

  @Override
  public long getWallClockMicros() {
    return readWallClockMicros();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public AddressBook getNetwork() {
    return addressBook;
  }

  @Override
  public Disk getDisk() {
    return requireNonNull(disk, "a client has no disk");
  }

  @Override
  public Transport getTransport() {
    return transport;
  }

  /** Closes all connections, and waits until the loops and blocking work have ended. */
  @Override
  public void close() {
    group.stop();
    ioGroup.stop();
    transport.getTls().close();
    workers.close();
  }

  void executeOnWorker(Runnable work) {
    workers.execute(() -> runGuarded(work));
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable failure) {
      fatalErrorHandler.accept(failure);
    }
  }

  private static long readWallClockMicros() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
  }

  private static final class ClientClock implements HybridClock {
    @Override
    public long nextTimestamp() {
      return 0;
    }

    @Override
    public void observeTimestamp(long timestamp) {}

    @Override
    public boolean tryObserveTimestamp(long timestamp) {
      return true;
    }
  }
}
