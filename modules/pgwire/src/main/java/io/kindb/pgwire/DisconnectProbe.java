package io.kindb.pgwire;

import io.kindb.runtime.EventLoop;
import io.netty.channel.Channel;

/**
 * Distinguishes a closed socket from a half-closed one, although both send only a FIN. A closed
 * socket answers data with a reset, so the next write fails and closes the channel, which cancels
 * the running statement. The data is a ParameterStatus, which the protocol allows at any time.
 */
record DisconnectProbe(Channel channel, EventLoop loop, BackendWriter writer) {
  static final long INTERVAL_MILLIS = 100;

  /** Probes every {@link #INTERVAL_MILLIS} until the channel closes. */
  void scheduleProbe() {
    loop.schedule(INTERVAL_MILLIS, this::sendProbe);
  }

  private void sendProbe() {
    if (channel.isWritable()) {
      writer.writeParameterStatus("server_encoding", "UTF8");
      writer.output().flush();
    }
    if (channel.isActive()) {
      scheduleProbe();
    }
  }
}
