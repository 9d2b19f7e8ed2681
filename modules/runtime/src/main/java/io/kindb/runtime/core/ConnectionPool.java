package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The connections that one loop owns. They are opened on first use, and closed when idle.
 *
 * <p>Two loops of the same index share one connection, so that requests, responses and TCP
 * acknowledgements travel in the same packets. If both connect at once, both prefer the connection
 * opened by the lower node id.
 */
final class ConnectionPool {
  /** Announces that the sender will close the connection, although it has not failed. */
  static final Topic<Boolean> RETIREMENT = new Topic<>(82, RecordCodec.create(Boolean.class));

  private static final long RECONNECT_DELAY_MILLIS = 20;
  private static final long IDLE_CHECK_INTERVAL_MILLIS = 60_000;

  /** Lets the messages arrive that the peer sends before it learns of the retirement. */
  private static final long RETIREMENT_MILLIS = 10_000;

  private final LoopMessenger messenger;
  private final Map<Integer, Connection> connectionsByNodeId = new ConcurrentHashMap<>();
  private final Int2LongOpenHashMap reconnectTimesMillis = new Int2LongOpenHashMap();
  private final Int2ObjectOpenHashMap<NodeAddress> outgoingAddressesByNodeId =
      new Int2ObjectOpenHashMap<>();
  private final Map<NodeAddress, Connection> anonymousConnections = new HashMap<>();

  /** All connections with members that are not retired, including those that are not preferred. */
  private final Set<Connection> memberConnections = new LinkedHashSet<>();

  private boolean isIdleCheckScheduled;

  ConnectionPool(LoopMessenger messenger) {
    this.messenger = messenger;
  }

  /** Thread-safe. */
  Connection getConnection(int nodeId) {
    Connection connection = connectionsByNodeId.get(nodeId);
    if (connection == null) {
      return addConnection(nodeId);
    }
    connection.recordUse();
    return connection;
  }

  /** Returns the connection to {@code nodeId}, which another loop may just have added. */
  private Connection addConnection(int nodeId) {
    var connection = new Connection(messenger, nodeId, /* accepted= */ false);
    Connection existing = connectionsByNodeId.putIfAbsent(nodeId, connection);
    if (existing != null) {
      return existing;
    }
    messenger.getLoop().execute(() -> openConnection(connection));
    return connection;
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
    if (peerNodeId != Network.NO_NODE) {
      watchForIdleness(connection);
      if (hello.sourceLoopIndex() == messenger.getLoop().getIndex()) {
        connectionsByNodeId.merge(
            peerNodeId,
            connection,
            (current, _) ->
                current.isAccepted() || peerNodeId < hello.destinationNodeId()
                    ? connection
                    : current);
      }
    }
    return connection;
  }

  /** Makes further messages take a new connection. */
  void retireConnection(Connection connection) {
    connectionsByNodeId.remove(connection.getPeerNodeId(), connection);
    connection.markRetired();
    if (memberConnections.remove(connection)) {
      messenger.getLoop().schedule(RETIREMENT_MILLIS, connection::closeLink);
    }
  }

  private void watchForIdleness(Connection connection) {
    memberConnections.add(connection);
    scheduleIdleCheck();
  }

  private void scheduleIdleCheck() {
    if (!isIdleCheckScheduled && !memberConnections.isEmpty()) {
      isIdleCheckScheduled = true;
      messenger.getLoop().schedule(IDLE_CHECK_INTERVAL_MILLIS, this::retireIdleConnections);
    }
  }

  private void retireIdleConnections() {
    isIdleCheckScheduled = false;
    for (Connection connection : List.copyOf(memberConnections)) {
      if (!connection.pollUse()) {
        retireConnection(connection);
        messenger.writeEnvelope(connection, OutgoingEnvelope.createMessage(RETIREMENT, 0, 0, true));
      }
    }
    scheduleIdleCheck();
  }

  /** Forgets a closed connection. Returns whether this node used it to send to a node id. */
  boolean removeConnection(Connection connection) {
    int nodeId = connection.getPeerNodeId();
    memberConnections.remove(connection);
    if (!connectionsByNodeId.remove(nodeId, connection)) {
      anonymousConnections.values().remove(connection);
      return false;
    }
    NodeAddress address = outgoingAddressesByNodeId.remove(nodeId);
    if (address != null && !connection.isAccepted()) {
      messenger.getContext().getNetwork().switchPeerAddress(nodeId, address);
    }
    long nowMillis = messenger.getLoop().getMonotonicMillis();
    reconnectTimesMillis.values().removeIf((long timeMillis) -> timeMillis <= nowMillis);
    reconnectTimesMillis.put(nodeId, nowMillis + RECONNECT_DELAY_MILLIS);
    return true;
  }

  private void openConnection(Connection connection) {
    int nodeId = connection.getPeerNodeId();
    watchForIdleness(connection);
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
  }

  private void connect(Connection connection, NodeAddress address) {
    NodeContext context = messenger.getContext();
    EventLoop loop = messenger.getLoop();
    Hello hello = context.getNetwork().createHello(loop.getIndex(), connection.getPeerNodeId());
    connection.attachLink(context.getTransport().connect(loop, address, hello, connection));
  }
}
