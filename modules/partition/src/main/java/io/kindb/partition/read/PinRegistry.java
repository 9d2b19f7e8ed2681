package io.kindb.partition.read;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Supplier;

/** The pinned states of one event loop. A pin that is not used for a minute is released. */
public final class PinRegistry {
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_PIN_COUNT = 1024;

  private static final class Pin {
    final Map<Integer, PinnedState> statesByPartitionId = new HashMap<>();
    long lastUseMillis;
  }

  private final EventLoop loop;
  private final Map<Long, Pin> pinsById = new HashMap<>();

  public PinRegistry(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Keeps the state from {@code factory}, unless there is one. Returns false if there is no room.
   */
  public boolean addPin(long pinId, int partitionId, Supplier<PinnedState> factory) {
    if (pinsById.size() >= MAX_PIN_COUNT && !pinsById.containsKey(pinId)) {
      return false;
    }
    Pin pin = pinsById.computeIfAbsent(pinId, _ -> new Pin());
    pin.lastUseMillis = loop.getMonotonicMillis();
    pin.statesByPartitionId.computeIfAbsent(partitionId, _ -> factory.get());
    return true;
  }

  public void removePin(long pinId, int partitionId) {
    Pin pin = pinsById.get(pinId);
    PinnedState state = pin == null ? null : pin.statesByPartitionId.remove(partitionId);
    if (pin != null && state != null) {
      state.close();
      if (pin.statesByPartitionId.isEmpty()) {
        pinsById.remove(pinId);
      }
    }
  }

  public void removeIdlePins() {
    for (Iterator<Pin> pins = pinsById.values().iterator(); pins.hasNext(); ) {
      Pin pin = pins.next();
      if (loop.getMonotonicMillis() - pin.lastUseMillis > IDLE_TIMEOUT_MILLIS) {
        pin.statesByPartitionId.values().forEach(PinnedState::close);
        pins.remove();
      }
    }
  }

  public PartitionResponse answerRead(long pinId, int partitionId, PartitionRequest.Read request) {
    Pin pin = pinsById.get(pinId);
    PinnedState state = pin == null ? null : pin.statesByPartitionId.get(partitionId);
    if (pin == null || state == null) {
      return new PartitionResponse.SnapshotUnavailable();
    }
    pin.lastUseMillis = loop.getMonotonicMillis();
    return state.answerRead(request);
  }
}
