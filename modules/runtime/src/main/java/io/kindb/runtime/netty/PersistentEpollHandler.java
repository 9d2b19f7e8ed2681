package io.kindb.runtime.netty;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoOps;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Keeps a descriptor registered with epoll while its event mask is empty, as after a half-close.
 * Netty 4.2.21 deletes it, and the next mask change then fails with ENOENT and closes the channel.
 *
 * @param deregistrationListener runs on the loop before any of its descriptors is closed
 */
record PersistentEpollHandler(IoHandler delegate, Runnable deregistrationListener)
    implements IoHandler {
  static IoHandlerFactory createFactory(Function<Executor, Runnable> getDeregistrationListener) {
    IoHandlerFactory factory = EpollIoHandler.newFactory();
    return executor ->
        new PersistentEpollHandler(
            factory.newHandler(executor), getDeregistrationListener.apply(executor));
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new Registration(delegate.register(handle), deregistrationListener);
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return delegate.run(context);
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public void wakeup() {
    delegate.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }

  private record Registration(IoRegistration delegate, Runnable deregistrationListener)
      implements IoRegistration {
    /** EPOLLET alone requests no event, and reports a reset only once, so the loop cannot spin. */
    @Override
    public long submit(IoOps operations) {
      return delegate.submit(EpollIoOps.NONE.equals(operations) ? EpollIoOps.EPOLLET : operations);
    }

    @Override
    @SuppressWarnings("TypeParameterUnusedInFormals") // IoRegistration declares this signature.
    public <T> T attachment() {
      return delegate.attachment();
    }

    @Override
    public boolean isValid() {
      return delegate.isValid();
    }

    @Override
    public boolean cancel() {
      deregistrationListener.run();
      return delegate.cancel();
    }
  }
}
