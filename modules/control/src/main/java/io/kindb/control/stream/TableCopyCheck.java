package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Refuses to start or resume a table's copy within a joined transaction that another slot may still
 * send. The copy could end there, and the subscriber would then apply all of that transaction,
 * although the table has its earlier changes.
 *
 * <p>The check decodes the log as those slots do, but for all publications. So it finds every range
 * that one of their consumers can get. No message names the main slot of a copy, and that may be
 * disconnected, so idle slots are read too.
 */
final class TableCopyCheck {
  /** The stream of one other slot. */
  private final class Replay {
    final String slotName;
    final ChangeDecoder decoder;
    final JoinPlanner planner;
    StreamPosition position;

    Replay(ReplicationSlot slot) {
      slotName = slot.name();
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

    /** Yields whether {@code lsn} is within a range. Reads through the hold of the copy's slot. */
    Promise<Boolean> isWithinRange(long lsn) {
      return readUntil(
              holdLookup.apply(copySlot),
              /* endTimestamp= */ Long.MAX_VALUE,
              () ->
                  position.lsn() >= lsn
                      && (planner.findUndecidedLsn() > lsn || planner.findRange(lsn) != null))
          .map(_ -> planner.findRange(lsn) != null);
    }

    Promise<Unit> planJoins(LoggedTransaction transaction) {
      return decoder.decodeTransaction(transaction).then(planner::addTransaction);
    }
  }

  private final SlotStore store;
  private final Function<ReplicationSlot, SlotHold> holdLookup;
  private final ReplicationSlot copySlot;
  private final Runnable cancellationCheck;
  private final List<Replay> replays = new ArrayList<>();

  /** Does nothing unless {@code copySlot} is the slot of a table's copy. */
  TableCopyCheck(
      SlotStore store,
      Function<ReplicationSlot, SlotHold> holdLookup,
      ReplicationSlot copySlot,
      Runnable cancellationCheck) {
    this.store = store;
    this.holdLookup = holdLookup;
    this.copySlot = copySlot;
    this.cancellationCheck = cancellationCheck;
  }

  /**
   * Reads the other slots up to {@code heldTimestamp}, from which the new slot holds the logs. Must
   * precede the snapshot.
   */
  Promise<Unit> readBacklogs(long heldTimestamp) {
    return readBacklogs(heldTimestamp, /* checkedLsn= */ Long.MAX_VALUE);
  }

  /** Fails with SQLSTATE 40001, after which a subscriber starts the copy again. */
  Promise<Unit> checkSnapshot(long snapshotLsn) {
    return checkLsn(snapshotLsn, "snapshot", "Create the slot again.");
  }

  /**
   * Fails with SQLSTATE 40001 until the other slots have confirmed the range of {@code startLsn}.
   * After that error a subscriber's apply worker continues without the table, and retries its copy.
   */
  Promise<Unit> checkStart(long startLsn) {
    boolean startsAtSnapshot = copySlot.snapshot() != null && startLsn <= copySlot.confirmedLsn();
    return startsAtSnapshot
        ? Promise.done()
        : readBacklogs(copySlot.position().timestamp(), startLsn)
            .then(
                _ ->
                    checkLsn(
                        startLsn,
                        "start LSN " + Lsns.formatLsn(startLsn),
                        "Retry when that slot's confirmed_flush_lsn has passed the start LSN."));
  }

  /**
   * Omits the slots that have confirmed {@code checkedLsn}, since no LSN within a range is
   * confirmed.
   */
  private Promise<Unit> readBacklogs(long heldTimestamp, long checkedLsn) {
    if (!copySlot.isTableCopy()) {
      return Promise.done();
    }
    return readDelayingSlots()
        .then(
            slots ->
                Parallel.forEach(
                    slots.stream().filter(slot -> slot.confirmedLsn() < checkedLsn).toList(),
                    1,
                    slot -> readBacklog(slot, heldTimestamp)));
  }

  private Promise<Unit> checkLsn(long lsn, String description, String hint) {
    return Parallel.forEach(
        replays,
        1,
        replay ->
            replay
                .isWithinRange(lsn)
                .map(
                    isWithinRange -> {
                      if (isWithinRange) {
                        throw new SqlException(
                                SqlState.SERIALIZATION_FAILURE,
                                "the %s of replication slot \"%s\" is within a cascade that slot \"%s\" sends as one transaction"
                                    .formatted(description, copySlot.name(), replay.slotName))
                            .withField(SqlException.Field.HINT, hint);
                      }
                      return Unit.VALUE;
                    }));
  }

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
                                && slot.databaseId() == copySlot.databaseId())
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
