package io.kindb.partition.read;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The pinned states of one event loop. A pin that is not used for a minute is released. Their
 * reads, which bypass the memory tier, run one at a time on a worker thread.
 */
public final class PinRegistry {
  public static final long IDLE_TIMEOUT_MILLIS = 60_000;
  private static final int MAX_PIN_COUNT = 1024;

  /** Two missed renewals, so that a decommission ends within 60 s of the crash of a reader. */
  private static final long ABANDONMENT_MILLIS = 45_000;

  private static final class Pin {
    final Map<Integer, PinnedState> statesByPartitionId = new HashMap<>();
    long lastUseMillis;
  }

  private final EventLoop loop;
  private final ReadAdmission admission;
  private final MemoryReservation memory;
  private final Map<Long, Pin> pinsById = new HashMap<>();
  private long pinnedBytes;
  private volatile boolean hasPins;

  /** Completes, without a failure, when all reads so far have ended. */
  private Promise<Unit> readsEnded = Promise.done();

  public PinRegistry(EventLoop loop, ReadAdmission admission) {
    this.loop = loop;
    this.admission = admission;
    memory = loop.getMemoryBudget().createReservation(MemoryClass.SNAPSHOTS);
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
    if (pin.statesByPartitionId.containsKey(partitionId)) {
      return true;
    }
    PinnedState state = factory.get();
    if (!tryAddBytes(state.retainChanges())) {
      closeState(state);
      if (pin.statesByPartitionId.isEmpty()) {
        pinsById.remove(pinId);
      }
      return false;
    }
    pin.statesByPartitionId.put(partitionId, state);
    hasPins = true;
    return true;
  }

  /**
   * Thread-safe. It turns false at the next {@link #removeIdlePins} after the last pin is released
   * or abandoned.
   */
  public boolean hasPins() {
    return hasPins;
  }

  public boolean hasPin(long pinId, int partitionId) {
    Pin pin = pinsById.get(pinId);
    return pin != null && pin.statesByPartitionId.containsKey(partitionId);
  }

  public void removePin(long pinId, int partitionId) {
    Pin pin = pinsById.get(pinId);
    PinnedState state = pin == null ? null : pin.statesByPartitionId.remove(partitionId);
    if (pin != null && state != null) {
      closeAfterReads(state);
      if (pin.statesByPartitionId.isEmpty()) {
        pinsById.remove(pinId);
      }
    }
  }

  public void removeIdlePins() {
    for (Iterator<Pin> pins = pinsById.values().iterator(); pins.hasNext(); ) {
      Pin pin = pins.next();
      if (loop.getMonotonicMillis() - pin.lastUseMillis > IDLE_TIMEOUT_MILLIS) {
        pin.statesByPartitionId.values().forEach(this::closeAfterReads);
        pins.remove();
      }
    }
    long minUseMillis = loop.getMonotonicMillis() - ABANDONMENT_MILLIS;
    hasPins = pinsById.values().stream().anyMatch(pin -> pin.lastUseMillis >= minUseMillis);
  }

  public Promise<PartitionResponse> answerRead(
      long pinId, int partitionId, PartitionRequest.Read<?> request) {
    Pin pin = pinsById.get(pinId);
    PinnedState state = pin == null ? null : pin.statesByPartitionId.get(partitionId);
    if (pin == null || state == null) {
      return Promise.of(new PartitionResponse.SnapshotUnavailable());
    }
    pin.lastUseMillis = loop.getMonotonicMillis();
    Promise<PartitionResponse> response =
        admission.tryStartWait(request, () -> enqueueRead(state, request));
    return response != null ? response : Promise.of(new PartitionResponse.Overloaded());
  }

  private Promise<PartitionResponse> enqueueRead(
      PinnedState state, PartitionRequest.Read<?> request) {
    Promise<Unit> earlierReadsEnded = readsEnded;
    var ended = new Promise<Unit>();
    readsEnded = ended;
    return earlierReadsEnded
        .then(_ -> loop.executeBlocking(() -> state.answerRead(request)))
        .andFinally(() -> ended.complete(Unit.VALUE));
  }

  private void closeAfterReads(PinnedState state) {
    readsEnded.onValue(_ -> closeState(state));
  }

  private void closeState(PinnedState state) {
    state.close();
    removeBytes(state.releaseChanges());
  }

  /** Counts {@code byteCount} until {@link #removeBytes}, even if the memory is refused. */
  boolean tryAddBytes(long byteCount) {
    pinnedBytes += byteCount;
    return memory.tryResize(pinnedBytes);
  }

  void removeBytes(long byteCount) {
    pinnedBytes -= byteCount;
    memory.forceResize(pinnedBytes);
  }
}
