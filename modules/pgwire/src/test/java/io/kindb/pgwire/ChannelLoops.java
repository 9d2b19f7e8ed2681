package io.kindb.pgwire;

import io.kindb.runtime.EventLoop;
import io.netty.channel.Channel;
import java.lang.reflect.Proxy;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Presents a channel's thread as the part of an {@link EventLoop} that connections use. */
final class ChannelLoops {
  private ChannelLoops() {}

  static EventLoop createLoop(Channel channel) {
    return (EventLoop)
        Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("schedule")) {
                channel.eventLoop().execute((Runnable) arguments[0]);
                return null;
              }
              Future<?> task =
                  channel
                      .eventLoop()
                      .schedule(
                          (Runnable) arguments[1], (Long) arguments[0], TimeUnit.MILLISECONDS);
              return (EventLoop.Timer) () -> task.cancel(false);
            });
  }
}
