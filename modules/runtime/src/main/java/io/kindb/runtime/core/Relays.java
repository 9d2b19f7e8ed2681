package io.kindb.runtime.core;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** One loop's part in relayed connections: as their caller, their callee or the node between. */
final class Relays {
  /** Sends each frame to {@code relayNodeId}, with the addressing of {@code template}. */
  private record RelayLink(
      LoopMessenger messenger, int relayNodeId, RelayedFrame template, boolean isResponse)
      implements Transport.Link {
    @Override
    public void sendFrame(byte[] frame, int length) {
      messenger.send(
          RelayedFrame.TOPIC,
          relayNodeId,
          template.callerShard(),
          template.withFrame(isResponse, Arrays.copyOf(frame, length)));
    }

    /** The connection to the relay drops what it cannot hold. */
    @Override
    public boolean hasCapacity(int byteCount) {
      return true;
    }
  }

  /** A connection that this loop has opened through {@code relayNodeId}. */
  record Session(long id, int relayNodeId, Connection connection) {}

  private final LoopMessenger messenger;
  private final Long2ObjectOpenHashMap<Session> sessionsById = new Long2ObjectOpenHashMap<>();

  Relays(LoopMessenger messenger) {
    this.messenger = messenger;
    messenger.subscribe(RelayedFrame.TOPIC, (nodeId, _, frame) -> handleFrame(nodeId, frame));
  }

  Session openSession(int peerNodeId, int relayNodeId) {
    AbstractEventLoop loop = messenger.getLoop();
    var template =
        new RelayedFrame(
            getLocalNodeId(),
            peerNodeId,
            loop.getIndex(),
            loop.getRandom().nextLong(),
            false,
            new byte[0]);
    var connection = new Connection(messenger, peerNodeId, /* accepted= */ false);
    connection.attachLink(new RelayLink(messenger, relayNodeId, template, false));
    var session = new Session(template.sessionId(), relayNodeId, connection);
    sessionsById.put(session.id(), session);
    return session;
  }

  /** Fails the calls that are still open on {@code session}. */
  void closeSession(Session session) {
    sessionsById.remove(session.id());
    session.connection().handleClose();
  }

  /** Neither the relay nor the callee keeps any state between frames. */
  private void handleFrame(int sourceNodeId, RelayedFrame frame) {
    if (frame.getDestinationNodeId() != getLocalNodeId()) {
      messenger.send(RelayedFrame.TOPIC, frame.getDestinationNodeId(), frame.callerShard(), frame);
    } else if (frame.isResponse()) {
      Session session = sessionsById.get(frame.sessionId());
      if (session != null) {
        session.connection().handleFrame(frame.frame());
      }
    } else {
      var connection = new Connection(messenger, frame.callerNodeId(), /* accepted= */ true);
      connection.attachLink(
          new RelayLink(messenger, sourceNodeId, frame.withFrame(true, new byte[0]), true));
      connection.handleFrame(frame.frame());
    }
  }

  private int getLocalNodeId() {
    return messenger.getContext().getNetwork().getLocalNodeId();
  }
}
