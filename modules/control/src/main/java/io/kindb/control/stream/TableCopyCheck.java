package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Refuses the snapshot of a table's copy if it is within a joined transaction of another slot. The
 * subscriber would apply all of that transaction, although the copy has its earlier changes.
 *
 * <p>The check decodes the log as those slots do, but for all publications. So it finds every range
 * that one of their consumers can get.
 */
final class TableCopyCheck {
  /** The stream of one other slot. */
  private final class Replay {
    final ChangeDecoder decoder;
    final JoinPlanner planner;
    StreamPosition position;

    Replay(ReplicationSlot slot) {
      SlotHold hold = holdLookup.apply(slot);
      List<String> publicationNames =
          hold.gateway()
              .getLatestSchema()
              .getCatalog(slot.databaseId())
              .streamObjects(Publication.class)
              .map(Publication::name)
              .toList();
      decoder =
          new ChangeDecoder(
              hold, slot, publicationNames, /* startLsn= */ Long.MAX_VALUE, cancellationCheck);
      planner = requireNonNull(decoder.createJoinPlanner());
      position = slot.position();
    }

    Promise<Unit> readUntil(SlotHold hold, long endTimestamp, BooleanSupplier isDone) {
      var merger = new ChangeMerger(hold, position);
      return Promise.repeatWhile(
              () -> {
                cancellationCheck.run();
                position = merger.getPosition();
                merger.setDecoderBytes(decoder.getHeapBytes());
                return position.timestamp() >= endTimestamp || isDone.getAsBoolean()
                    ? Promise.of(false)
                    : merger
                        .readTransactions(endTimestamp)
                        .then(transactions -> Parallel.forEach(transactions, 1, this::planJoins))
                        .map(_ -> true);
              })
          .andFinally(merger::close);
    }

    Promise<Unit> planJoins(LoggedTransaction transaction) {
      return decoder.decodeTransaction(transaction).then(planner::addTransaction);
    }
  }

  private final SlotStore store;
  private final Function<ReplicationSlot, SlotHold> holdLookup;
  private final ReplicationSlot created;
  private final Runnable cancellationCheck;
  private final List<Replay> replays = new ArrayList<>();

  /** Does nothing unless {@code created} is the slot of a table's copy. */
  TableCopyCheck(
      SlotStore store,
      Function<ReplicationSlot, SlotHold> holdLookup,
      ReplicationSlot created,
      Runnable cancellationCheck) {
    this.store = store;
    this.holdLookup = holdLookup;
    this.created = created;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Reads the other slots up to {@code heldTimestamp}, from which the new slot holds the logs. Must
   * precede the snapshot.
   *
   * <p>A subscriber's main slot is in use when a copy begins. So an idle slot, whose backlog may be
   * large, is read only if none is more advanced.
   */
  Promise<Unit> readBacklogs(long heldTimestamp) {
    if (!created.isTableCopy()) {
      return Promise.done();
    }
    return readDelayingSlots()
        .then(
            slots ->
                Parallel.forEach(
                    slots.stream()
                        .filter(slot -> slot.owner() != null || slot.equals(slots.getLast()))
                        .toList(),
                    1,
                    slot -> readBacklog(slot, heldTimestamp)));
  }

  /** Fails with SQLSTATE 40001, after which a subscriber starts the copy again. */
  Promise<Unit> checkSnapshot(long snapshotLsn) {
    return Parallel.forEach(replays, 1, replay -> checkSnapshot(replay, snapshotLsn));
  }

  private Promise<Unit> checkSnapshot(Replay replay, long snapshotLsn) {
    JoinPlanner planner = replay.planner;
    return replay
        .readUntil(
            holdLookup.apply(created),
            /* endTimestamp= */ Long.MAX_VALUE,
            () ->
                replay.position.lsn() >= snapshotLsn
                    && (planner.findUndecidedLsn() > snapshotLsn
                        || planner.findRange(snapshotLsn) != null))
        .map(
            unit -> {
              if (planner.findRange(snapshotLsn) != null) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the snapshot of replication slot \"%s\" is within a cascade that another slot sends as one transaction"
                            .formatted(created.name()))
                    .withField(SqlException.Field.HINT, "Create the slot again.");
              }
              return unit;
            });
  }

  /** Yields them from the least advanced. */
  private Promise<List<ReplicationSlot>> readDelayingSlots() {
    return store
        .readSlots()
        .map(
            slots ->
                slots.stream()
                    .filter(
                        slot ->
                            slot.delaysDeletes()
                                && slot.state() == ReplicationSlot.State.READY
                                && slot.databaseId() == created.databaseId())
                    .sorted(Comparator.comparingLong(slot -> slot.position().timestamp()))
                    .toList());
  }

  /** If the log is gone, the slot has advanced meanwhile, or it is lost or dropped. */
  private Promise<Unit> readBacklog(ReplicationSlot slot, long heldTimestamp) {
    var replay = new Replay(slot);
    return replay
        .readUntil(holdLookup.apply(slot), heldTimestamp, () -> false)
        .handle(
            unit -> {
              replays.add(replay);
              return Promise.of(unit);
            },
            failure ->
                SlotHold.isLost(failure)
                    ? readDelayingSlots()
                        .then(
                            slots ->
                                Parallel.forEach(
                                    slots.stream()
                                        .filter(other -> hasAdvanced(slot, other))
                                        .toList(),
                                    1,
                                    advanced -> readBacklog(advanced, heldTimestamp)))
                    : Promise.failed(failure));
  }

  private static boolean hasAdvanced(ReplicationSlot earlier, ReplicationSlot later) {
    return later.holderId() == earlier.holderId()
        && later.position().timestamp() > earlier.position().timestamp();
  }
}
