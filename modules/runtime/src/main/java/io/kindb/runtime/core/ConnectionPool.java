package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The connections on which one loop sends, opened on first use.
 *
 * <p>Two loops of the same index share one connection, so that requests, responses and TCP
 * acknowledgements travel in the same packets. If both connect at once, both prefer the connection
 * opened by the lower node id.
 */
final class ConnectionPool {
  private static final long RECONNECT_DELAY_MILLIS = 20;

  private final LoopMessenger messenger;
  private final Int2ObjectOpenHashMap<Connection> connectionsByNodeId =
      new Int2ObjectOpenHashMap<>();
  private final Int2LongOpenHashMap reconnectTimesMillis = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<NodeAddress> outgoingAddressesByNodeId =
      new Int2ObjectOpenHashMap<>();
  private final Map<NodeAddress, Connection> anonymousConnections = new HashMap<>();

  ConnectionPool(LoopMessenger messenger) {
    this.messenger = messenger;
  }

  Connection getConnection(int nodeId) {
    Connection connection = connectionsByNodeId.get(nodeId);
    return connection != null ? connection : openConnection(nodeId);
  }

  Connection getAnonymousConnection(NodeAddress address) {
    return anonymousConnections.computeIfAbsent(
        address,
        _ -> {
          var connection = new Connection(messenger, Network.NO_NODE, /* accepted= */ false);
          connect(connection, address);
          return connection;
        });
  }

  Connection acceptLink(Hello hello, Transport.Link link) {
    int peerNodeId = hello.sourceNodeId();
    var connection = new Connection(messenger, peerNodeId, /* accepted= */ true);
    connection.attachLink(link);
    if (peerNodeId != Network.NO_NODE
        && hello.sourceLoopIndex() == messenger.getLoop().getIndex()) {
      Connection current = connectionsByNodeId.get(peerNodeId);
      if (current == null || current.isAccepted() || peerNodeId < hello.destinationNodeId()) {
        connectionsByNodeId.put(peerNodeId, connection);
      }
    }
    return connection;
  }

  /** Forgets a closed connection. Returns whether this loop used it to send to a node id. */
  boolean removeConnection(Connection connection) {
    int nodeId = connection.getPeerNodeId();
    if (!connectionsByNodeId.remove(nodeId, connection)) {
      anonymousConnections.values().remove(connection);
      return false;
    }
    NodeAddress address = outgoingAddressesByNodeId.remove(nodeId);
    if (address != null && !connection.isAccepted()) {
      messenger.getContext().getNetwork().switchPeerAddress(nodeId, address);
    }
    reconnectTimesMillis.put(
        nodeId, messenger.getLoop().getMonotonicMillis() + RECONNECT_DELAY_MILLIS);
    return true;
  }

  private Connection openConnection(int nodeId) {
    var connection = new Connection(messenger, nodeId, /* accepted= */ false);
    connectionsByNodeId.put(nodeId, connection);
    EventLoop loop = messenger.getLoop();
    long delayMillis =
        reconnectTimesMillis.containsKey(nodeId)
            ? reconnectTimesMillis.remove(nodeId) - loop.getMonotonicMillis()
            : 0;
    loop.schedule(
        Math.max(0, delayMillis),
        () -> {
          NodeAddress address = messenger.getContext().getNetwork().findPeerAddress(nodeId);
          if (address == null) {
            connection.handleClose();
          } else {
            outgoingAddressesByNodeId.put(nodeId, address);
            connect(connection, address);
          }
        });
    return connection;
  }

  private void connect(Connection connection, NodeAddress address) {
    NodeContext context = messenger.getContext();
    EventLoop loop = messenger.getLoop();
    Hello hello = context.getNetwork().createHello(loop.getIndex(), connection.getPeerNodeId());
    connection.attachLink(context.getTransport().connect(loop, address, hello, connection));
  }
}
