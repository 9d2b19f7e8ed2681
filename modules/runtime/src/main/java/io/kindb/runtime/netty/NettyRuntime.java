package io.kindb.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.core.AddressBook;
import io.kindb.runtime.core.BoundedHybridClock;
import io.kindb.runtime.core.CongestionMonitor;
import io.kindb.runtime.core.NodeContext;
import io.kindb.runtime.core.PeerEchoes;
import io.kindb.runtime.core.Transport;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import java.net.InetAddress;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The environment of a real node. The loops do not run until {@link #start}, so the constructing
 * thread may first register handlers on all of them.
 */
public final class NettyRuntime implements NodeContext, AutoCloseable {
  private static final int MAX_WORKER_COUNT = 48;
  private static final int LOOPS_PER_IO_THREAD = 3;

  private final @Nullable Disk disk;
  private final Consumer<Throwable> fatalErrorHandler;
  private final AddressBook addressBook;
  private final HybridClock clock;
  private final MemoryBudget memoryBudget;
  private final ClusterVersion clusterVersion = new ClusterVersion(ClusterVersion.LATEST);
  private final LoopGroup group;
  private final LoopGroup ioGroup;
  private final TcpTransport transport;
  private final CongestionMonitor congestionMonitor = new CongestionMonitor();
  private final FollowedTerms followedTerms = new FollowedTerms();
  private final PeerEchoes peerEchoes = new PeerEchoes();
  private final List<EventLoop> loops;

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
    this.ioGroup = new LoopGroup("io", Math.ceilDiv(options.loopCount(), LOOPS_PER_IO_THREAD));
    this.transport = new TcpTransport(this, group, options);
    var createdLoops = new ArrayList<EventLoop>();
    for (int index = 0; index < options.loopCount(); index++) {
      group.getLoop(index).setSender(new SocketSender(getIoExecutor(index)));
      createdLoops.add(new NettyLoop(index, new BufferedSecureRandom(), this, group));
    }
    this.loops = List.copyOf(createdLoops);
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /**
   * Starts the loops. After a restart it first waits, usually for less than 4 s, until the wall
   * clock has reached the hybrid one.
   */
  public void start() {
    if (clock instanceof BoundedHybridClock boundedClock) {
      long delayMicros;
      while ((delayMicros = boundedClock.computeRestartDelayMicros()) > 0) {
        LockSupport.parkNanos(TimeUnit.MICROSECONDS.toNanos(delayMicros));
      }
    }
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
    return ioGroup.getLoop(loopIndex / LOOPS_PER_IO_THREAD);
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
  public FollowedTerms getFollowedTerms() {
    return followedTerms;
  }

  @Override
  public PeerEchoes getPeerEchoes() {
    return peerEchoes;
  }

  @Override
  public CongestionMonitor getCongestionMonitor() {
    return congestionMonitor;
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
    public void setWallClockCorrection(LongUnaryOperator correction) {}

    @Override
    public long getRestartTimestamp() {
      return 0;
    }

    @Override
    public boolean tryObserveTimestamp(long timestamp) {
      return true;
    }
  }
}
