package io.kindb.partition.leader.sequence;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Sequence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the values of a partition's sequences from the leader's memory. The stored counter of a
 * busy sequence runs ahead of its values, so that most requests need no log entry.
 *
 * <p>Invariant: a response is sent only after the latest stored counter has been applied, and after
 * leadership has been confirmed. A later leader continues from the stored counter, so it repeats no
 * value. A deposed leader cannot answer, so values increase in real time. The clock decides only
 * how many values a failover skips.
 *
 * <p>The stored value is {@code version(8) keyStamp(8) format(1) value(8) called(1)}, and from
 * format 2 on also {@code generation(8)}.
 */
public final class SequenceAllocator {
  private static final int FORMAT = 2;
  private static final long KEY_STAMP = 1;
  private static final long MAX_RESERVED_COUNT = 65_536;
  private static final long USAGE_PERIOD_MILLIS = 1_000;

  /** A sequence that has had a request in the current or the previous usage period. */
  private static final class ActiveSequence {
    final byte[] key;
    SequenceCounter counter;

    /** How many values after {@link #counter} the latest proposed counter covers. */
    long reservedCount;

    Promise<Unit> counterApplied = Promise.done();
    long currentPeriodCount;
    long previousPeriodCount;

    ActiveSequence(byte[] key, SequenceCounter counter) {
      this.key = key;
      this.counter = counter;
    }
  }

  private final Leadership leadership;
  private final SequenceLockTable locks;
  private final Map<Integer, ActiveSequence> sequencesById = new HashMap<>();

  public SequenceAllocator(Leadership leadership) {
    this.leadership = leadership;
    locks = new SequenceLockTable(leadership.context.loop());
  }

  public SequenceLockTable getLocks() {
    return locks;
  }

  public Promise<PartitionResponse> lockSequence(PartitionRequest.LockSequence request) {
    ActiveSequence active = activateSequence(request.sequence());
    var response =
        new PartitionResponse.SequenceLocked(
            locks.acquireLock(request), active.counter.generation());
    return active.counterApplied.then(_ -> leadership.confirmResponse(response));
  }

  public Promise<PartitionResponse> allocateValues(
      PartitionRequest.AllocateSequenceValues request) {
    Sequence sequence = request.sequence();
    Sequence newest = findNewestDefinition(sequence, request.catalogVersion());
    if (newest == null || mayLackBounds(request.catalogVersion())) {
      return refuseVersion(request.catalogVersion());
    }
    ActiveSequence active = activateSequence(sequence);
    long remainingCount = active.counter.countRemaining(sequence, request.count());
    long count = active.counter.countAllowed(newest, remainingCount);
    if (count == 0 && remainingCount > 0) {
      return refuseVersion(request.catalogVersion());
    }
    var response = new PartitionResponse.SequenceValues(active.counter, count);
    active.counter = active.counter.advance(sequence, count);
    active.reservedCount -= count;
    if (active.reservedCount < 0) {
      long recentCount = Math.max(active.currentPeriodCount, active.previousPeriodCount);
      active.reservedCount = active.counter.countRemaining(sequence, recentCount);
      storeCounter(active, active.counter.advance(sequence, active.reservedCount));
    }
    active.currentPeriodCount += Math.min(count, MAX_RESERVED_COUNT - active.currentPeriodCount);
    return active.counterApplied.then(_ -> leadership.confirmResponse(response));
  }

  public Promise<PartitionResponse> setValue(PartitionRequest.SetSequenceValue request) {
    Promise<PartitionResponse> response = replaceCounter(request);
    locks.releaseLock(request.sequence().id(), request.lockToken());
    return response;
  }

  /**
   * A request for an earlier generation is a duplicate, or lost against a concurrent request. In
   * the second case it counts as having taken effect just before that one.
   */
  private Promise<PartitionResponse> replaceCounter(PartitionRequest.SetSequenceValue request) {
    Sequence newest = findNewestDefinition(request.sequence(), request.catalogVersion());
    if (newest == null) {
      return refuseVersion(request.catalogVersion());
    }
    ActiveSequence active = activateSequence(request.sequence());
    if (request.counter().generation() == active.counter.generation() + 1) {
      // The sender repeats a refused request, so a duplicate must not be refused.
      if (mayLackBounds(request.catalogVersion())
          || !newest.allowsValue(request.counter().value())) {
        return refuseVersion(request.catalogVersion());
      }
      if (request.lockToken() != 0
          && !locks.isTokenValid(request.sequence().id(), request.lockToken())) {
        return leadership.confirmResponse(new PartitionResponse.TimedOut());
      }
      active.counter = request.counter();
      releaseReservedValues(active);
    }
    return active.counterApplied.then(_ -> leadership.confirmResponse(PartitionResponse.DONE));
  }

  /** Returns the key of the stored counter. */
  public byte[] createKey(Sequence sequence) {
    return Keys.createRelationPrefix(leadership.getPartitionId(), sequence.id());
  }

  /** Keeps the counter of a dropped relation from being stored again. */
  public void forgetSequence(int relationId) {
    sequencesById.remove(relationId);
  }

  /**
   * Returns null if a later version has dropped the sequence. Its counter may have been reclaimed,
   * and would start again. A sequence that a running job creates is in no catalog either, but its
   * requests have the newest version.
   */
  private @Nullable Sequence findNewestDefinition(Sequence sequence, long catalogVersion) {
    Schema latest = leadership.context.schemas().findLatestSchema();
    return latest == null || catalogVersion >= latest.getVersion()
        ? sequence
        : latest.getCatalog().sequences().stream()
            .filter(other -> other.id() == sequence.id())
            .findFirst()
            .orElse(null);
  }

  /** Returns whether the fence has a version that neither this node nor the sender has. */
  private boolean mayLackBounds(long catalogVersion) {
    return leadership.state.getFence().installedVersion()
        > Math.max(catalogVersion, leadership.context.schemas().getLatestVersion());
  }

  private static Promise<PartitionResponse> refuseVersion(long catalogVersion) {
    return Promise.of(new PartitionResponse.SenderBehind(catalogVersion + 1));
  }

  private ActiveSequence activateSequence(Sequence sequence) {
    ActiveSequence active = sequencesById.get(sequence.id());
    if (active == null) {
      byte[] key = createKey(sequence);
      active = new ActiveSequence(key, readCounter(sequence, key));
      sequencesById.put(sequence.id(), active);
      schedulePeriodEnd(sequence.id(), active);
    }
    return active;
  }

  private void schedulePeriodEnd(int sequenceId, ActiveSequence active) {
    leadership.context.loop().schedule(USAGE_PERIOD_MILLIS, () -> endPeriod(sequenceId, active));
  }

  /** An idle sequence stores its exact counter, so that a restart or a move leaves no gap. */
  private void endPeriod(int sequenceId, ActiveSequence active) {
    if (!leadership.isActive() || !active.equals(sequencesById.get(sequenceId))) {
      return;
    }
    boolean idle = active.currentPeriodCount == 0;
    active.previousPeriodCount = active.currentPeriodCount;
    active.currentPeriodCount = 0;
    if (idle && active.reservedCount > 0) {
      releaseReservedValues(active);
    }
    if (idle && active.counterApplied.isDone()) {
      sequencesById.remove(sequenceId);
    } else {
      schedulePeriodEnd(sequenceId, active);
    }
  }

  private void releaseReservedValues(ActiveSequence active) {
    active.reservedCount = 0;
    storeCounter(active, active.counter);
  }

  private void storeCounter(ActiveSequence active, SequenceCounter counter) {
    var writer = new ByteWriter();
    writer.writeLong(KEY_STAMP);
    writer.writeByte(FORMAT);
    writer.writeLong(counter.value());
    writer.writeBoolean(counter.isCalled());
    writer.writeLong(counter.generation());
    var mutation =
        new Mutation(List.of(new Write.PutRow(active.key, writer.toByteArray())), List.of());
    var applied = new Promise<Unit>();
    active.counterApplied = applied;
    leadership.propose(
        new Effect.Mutate(leadership.nextTimestamp(), mutation),
        () -> applied.complete(Unit.VALUE));
  }

  private SequenceCounter readCounter(Sequence sequence, byte[] key) {
    byte[] storedValue = leadership.storage.get(key);
    if (storedValue == null) {
      return new SequenceCounter(sequence.getFirstValue(), false, 0);
    }
    var reader = new ByteReader(storedValue);
    reader.skip(2 * Long.BYTES);
    int format = reader.readByte();
    checkInvariant(
        format == 1 || format == FORMAT,
        "sequenceId=%d has a counter of unknown format=%d",
        sequence.id(),
        format);
    return new SequenceCounter(
        reader.readLong(), reader.readBoolean(), format == 1 ? 0 : reader.readLong());
  }
}
