package io.kindb.runtime.netty;

import io.kindb.runtime.Unit;
import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Netty's loops, on epoll where it is available, with a hook at the end of each iteration. */
final class LoopGroup extends MultiThreadIoEventLoopGroup {
  /** Work that a loop does after each round of I/O and Netty's own tasks. */
  interface IterationListener {
    void handleEndOfIteration();

    /** Returns true if the loop must not block in its next poll. */
    boolean hasPendingWork();
  }

  static final class Loop extends SingleThreadIoEventLoop {
    private @Nullable IterationListener listener;
    private @Nullable SocketSender sender;

    Loop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory) {
      super(parent, executor, handlerFactory);
    }

    void setListener(IterationListener newListener) {
      listener = newListener;
    }

    void setSender(SocketSender newSender) {
      sender = newSender;
    }

    @Nullable SocketSender findSender() {
      return sender;
    }

    /** Precedes the closing of each descriptor, whose number the next socket may get. */
    private void finishWrites() {
      if (sender != null) {
        sender.finishWrites();
      }
    }

    @Override
    protected void afterRunningAllTasks() {
      super.afterRunningAllTasks();
      if (listener != null && !isShuttingDown()) {
        listener.handleEndOfIteration();
      }
      if (sender != null) {
        sender.submitWrites();
      }
    }

    @Override
    protected boolean hasTasks() {
      return super.hasTasks() || (listener != null && listener.hasPendingWork());
    }
  }

  private final CompletableFuture<Unit> started;
  private final List<Loop> loops = new ArrayList<>();

  LoopGroup(String threadName, int loopCount) {
    this(threadName, loopCount, new CompletableFuture<>());
  }

  private LoopGroup(String threadName, int loopCount, CompletableFuture<Unit> started) {
    super(
        loopCount,
        createThreadFactory(threadName, started),
        Epoll.isAvailable()
            ? PersistentEpollHandler.createFactory(executor -> ((Loop) executor)::finishWrites)
            : NioIoHandler.newFactory());
    this.started = started;
    for (EventExecutor executor : this) {
      loops.add((Loop) executor);
    }
  }

  static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static Class<? extends Channel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  Loop getLoop(int index) {
    return loops.get(index);
  }

  int getIndex(EventExecutor loop) {
    return loops.indexOf(loop);
  }

  boolean isStarted() {
    return started.isDone();
  }

  void start() {
    loops.forEach(loop -> loop.execute(() -> {}));
    started.complete(Unit.VALUE);
  }

  void stop() {
    started.complete(Unit.VALUE);
    shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Override
  protected IoEventLoop newChild(
      Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
    return new Loop(this, executor, handlerFactory);
  }

  private static ThreadFactory createThreadFactory(
      String threadName, CompletableFuture<Unit> started) {
    var threadFactory = new DefaultThreadFactory(threadName, /* daemon= */ true);
    return body ->
        threadFactory.newThread(
            () -> {
              started.join();
              body.run();
            });
  }
}
