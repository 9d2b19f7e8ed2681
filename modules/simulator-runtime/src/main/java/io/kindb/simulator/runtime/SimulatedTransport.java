package io.kindb.simulator.runtime;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.runtime.core.Connection;
import io.kindb.runtime.core.Hello;
import io.kindb.runtime.core.Transport;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one process. The first frame that arrives establishes a connection. A frame
 * that reaches a stopped process, or a process with another identity, is answered by a reset.
 */
public final class SimulatedTransport implements Transport {
  private final SimulatedNetwork network;
  private final SimulatedProcess process;
  private final Set<SimulatedLink> openLinks = new LinkedHashSet<>();

  SimulatedTransport(SimulatedNetwork network, SimulatedProcess process) {
    this.network = network;
    this.process = process;
  }

  @Override
  public Link connect(EventLoop loop, NodeAddress address, Hello hello, Connection connection) {
    SimulatedNode destination = network.findNode(address);
    var link =
        new SimulatedLink(
            (SimulatedLoop) loop,
            requireNonNull(destination, () -> "no simulated node has address=" + address),
            hello);
    link.connection = connection;
    return link;
  }

  /**
   * Simulated frames are never corrupted, so a malformed message is a defect in its codec. The
   * exception: a removed gateway may ask for the image by address before it learns of an upgrade.
   */
  @Override
  public void reportMalformedMessage(int sourceNodeId, RuntimeException cause) {
    if (cause instanceof UnknownFormatException
        && sourceNodeId == Network.NO_NODE
        && Network.isGatewayId(process.getNetwork().getLocalNodeId())) {
      return;
    }
    throw new AssertionError("cannot decode a message from sourceNodeId=" + sourceNodeId, cause);
  }

  int countOpenLinks() {
    return openLinks.size();
  }

  void closeLinks(boolean notifyPeers) {
    for (SimulatedLink link : openLinks) {
      link.closed = true;
      if (notifyPeers && link.remoteEnd != null) {
        network.transmitReset(process.getNode(), link.remoteNode, link.remoteEnd::receiveReset);
      }
    }
    openLinks.clear();
  }

  private @Nullable SimulatedLink acceptLink(SimulatedLink initiator, SimulatedNode source) {
    Hello hello = initiator.hello;
    if (!process.getNetwork().admitPeer(hello)) {
      return null;
    }
    var loop = (SimulatedLoop) process.getEventLoop(hello.sourceLoopIndex());
    var link = new SimulatedLink(loop, source, hello);
    link.remoteEnd = initiator;
    link.connection = process.getMessenger(loop.getIndex()).acceptLink(hello, link);
    return link;
  }

  private final class SimulatedLink implements Link {
    private final SimulatedLoop loop;
    private final SimulatedNode remoteNode;
    private final Hello hello;
    private @Nullable Connection connection;
    private @Nullable SimulatedLink remoteEnd;
    private long lastArrivalNanos;
    private boolean closed;

    SimulatedLink(SimulatedLoop loop, SimulatedNode remoteNode, Hello hello) {
      this.loop = loop;
      this.remoteNode = remoteNode;
      this.hello = hello;
      openLinks.add(this);
    }

    @Override
    public void sendFrame(byte[] frame, int length) {
      byte[] copy = Arrays.copyOf(frame, length);
      lastArrivalNanos =
          network.transmitFrame(
              process.getNode(),
              remoteNode,
              copy,
              lastArrivalNanos,
              () -> reportProgress(length),
              () -> deliverFrame(copy));
    }

    @Override
    public boolean hasCapacity(int byteCount) {
      return true;
    }

    @Override
    public void setInputPaused(boolean isPaused) {}

    @Override
    public void close() {
      if (!closed) {
        receiveReset();
        if (remoteEnd != null) {
          network.transmitReset(process.getNode(), remoteNode, remoteEnd::receiveReset);
        }
      }
    }

    private void reportProgress(int frameLength) {
      if (remoteEnd != null && !remoteEnd.closed) {
        Connection recipient = requireNonNull(remoteEnd.connection);
        remoteEnd.loop.deliverInput(() -> recipient.recordFrameProgress(frameLength));
      }
    }

    private void deliverFrame(byte[] frame) {
      if (remoteEnd == null && remoteNode.isRunning()) {
        remoteEnd = remoteNode.getProcess().getTransport().acceptLink(this, process.getNode());
      }
      if (remoteEnd == null || remoteEnd.closed) {
        network.transmitReset(remoteNode, process.getNode(), this::receiveReset);
      } else {
        remoteEnd.receiveFrame(frame);
      }
    }

    private void receiveFrame(byte[] frame) {
      loop.deliverInput(() -> requireNonNull(connection).handleFrame(frame));
    }

    private void receiveReset() {
      closed = true;
      openLinks.remove(this);
      loop.deliverInput(requireNonNull(connection)::handleClose);
    }
  }
}
