package io.kindb.runtime.core;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop's end of a connection, in both directions. Messages collect in a frame until the {@link
 * FramePacer} releases it or it fills up. A frame has the sender's clock, the header of the {@link
 * RoundTripMeter}, and {@link Envelope envelopes}, each after its format version.
 *
 * <p>A message is dropped when the peer does not keep up, so memory per connection is bounded.
 */
public final class Connection implements ReplyPath {
  public static final int MAX_MESSAGE_SIZE_BYTES = 256 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final int MAX_RETAINED_BUFFER_BYTES = 512 << 10;

  /** A frame of this size is sent before the turn ends, so that its buffer can be reused. */
  private static final int FULL_FRAME_BYTES = 128 << 10;

  private static final int MAX_BYTES_BEFORE_LINK = 4 << 20;

  private final LoopMessenger messenger;
  private final int peerNodeId;
  private final boolean accepted;
  private final RoundTripMeter meter = new RoundTripMeter();
  private final FramePacer.Schedule schedule;
  private final ClockGate clockGate;
  private ByteWriter frame = new ByteWriter();
  private Transport.@Nullable Link link;
  private boolean closed;

  Connection(LoopMessenger messenger, int peerNodeId, boolean accepted) {
    this.messenger = messenger;
    this.peerNodeId = peerNodeId;
    this.accepted = accepted;
    clockGate =
        new ClockGate(messenger.getLoop(), messenger.getContext().getClock(), this::dispatchFrame);
    schedule = messenger.getFramePacer().createSchedule(peerNodeId, meter, this::flush);
  }

  /** Handles a frame from the peer. The array must not be modified afterwards. */
  public void handleFrame(byte[] receivedFrame) {
    clockGate.addFrame(receivedFrame);
  }

  private void dispatchFrame(byte[] receivedFrame) {
    var reader = new ByteReader(receivedFrame);
    reader.readLong();
    meter.readHeader(reader, messenger.getLoop().getMonotonicNanos());
    schedule.recordInput();
    messenger.receiveEnvelopes(this, reader);
  }

  /** Handles the refusal or the end of the connection. Only the first call has an effect. */
  public void handleClose() {
    if (!closed) {
      closed = true;
      clockGate.discardFrames();
      frame = new ByteWriter(0);
      messenger.handleClose(this);
    }
  }

  @Override
  public int getPeerNodeId() {
    return peerNodeId;
  }

  @Override
  public void sendReply(OutgoingEnvelope<?> reply) {
    append(reply);
  }

  /** Includes the time for which an urgent message would now wait for its frame. */
  long estimateRoundTripNanos(long nowNanos) {
    return schedule.estimateWaitNanos(nowNanos) + meter.getRoundTripNanos();
  }

  RoundTripMeter getMeter() {
    return meter;
  }

  /** Returns whether the peer opened this connection. */
  boolean isAccepted() {
    return accepted;
  }

  void attachLink(Transport.Link attachedLink) {
    link = attachedLink;
    messenger.getLoop().executeAtFlush(this::flush);
  }

  /** Adds a message to the next frame. Returns false if the message was dropped. */
  boolean append(OutgoingEnvelope<?> envelope) {
    if (frame.getSize() >= FULL_FRAME_BYTES) {
      flush();
    }
    int previousSize = frame.getSize();
    if (closed
        || !(link == null
            ? previousSize < MAX_BYTES_BEFORE_LINK
            : link.hasCapacity(previousSize))) {
      return false;
    }
    if (previousSize == 0) {
      frame.writeLong(0);
      RoundTripMeter.reserveHeader(frame);
    }
    int validSize = previousSize;
    try {
      envelope.write(frame, messenger.getContext().getClusterVersion().getActive());
      int sizeBytes = frame.getSize() - previousSize;
      if (sizeBytes > MAX_MESSAGE_SIZE_BYTES) {
        LOGGER.error(
            "dropped a message with id={}: sizeBytes={} exceeds the limit of {}",
            envelope.id(),
            sizeBytes,
            MAX_MESSAGE_SIZE_BYTES);
        return false;
      }
      validSize = frame.getSize();
      schedule.recordMessage(envelope.isDeferrable(), validSize);
      return true;
    } finally {
      frame.truncate(validSize);
    }
  }

  private void flush() {
    if (link == null || frame.getSize() == 0) {
      return;
    }
    Bytes.setLong(frame.getBuffer(), 0, messenger.getContext().getClock().nextTimestamp());
    long nowNanos = messenger.getLoop().getMonotonicNanos();
    meter.writeHeader(frame.getBuffer(), Long.BYTES, nowNanos);
    schedule.recordFrame(nowNanos);
    link.sendFrame(frame.getBuffer(), frame.getSize());
    if (frame.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      frame = new ByteWriter();
    } else {
      frame.truncate(0);
    }
  }
}
