package io.kindb.control.stream;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.job.EndedCascades;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.stream.ReplicationSlot.Owner;
import io.kindb.control.stream.ReplicationSlot.State;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.PinnedSnapshot;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.kvclient.system.InternalRows;
import io.kindb.runtime.Disk;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Creates, opens and drops slots. One event loop owns each instance. */
public final class ReplicationSlots {
  public static final int MAX_SLOT_COUNT = 32;

  public static final Pattern SLOT_NAME = Pattern.compile("[a-z0-9_]{1,63}");
  private static final long CLEANUP_INTERVAL_MILLIS = 30_000;

  private final Gateway gateway;
  private final MetadataClient metadata;
  private final SlotStore store;
  private final LongSupplier clusterId;
  private final Supplier<Promise<Set<Owner>>> sessionLister;

  /**
   * {@code sessionLister} yields the sessions of the reachable nodes. Any other can lose its slot.
   */
  public ReplicationSlots(
      Gateway gateway,
      MetadataClient metadata,
      LongSupplier clusterId,
      Supplier<Promise<Set<Owner>>> sessionLister) {
    this.clusterId = clusterId;
    this.gateway = gateway;
    this.metadata = metadata;
    this.sessionLister = sessionLister;
    store = new SlotStore(gateway);
  }

  public long getClusterId() {
    return clusterId.getAsLong();
  }

  /** Yields the slots, each without its owner unless that session is alive. */
  public Promise<List<ReplicationSlot>> listSlots() {
    return store
        .readSlots()
        .then(
            slots ->
                listLiveOwners(slots)
                    .map(
                        owners ->
                            slots.stream()
                                .filter(slot -> slot.state() != State.DROPPING)
                                .map(slot -> isActive(slot, owners) ? slot : slot.withOwner(null))
                                .toList()));
  }

  /**
   * Yields an LSN that a consumer reaches only after every transaction that was acknowledged before
   * the call, apart from the deletes that a running cascade delays.
   */
  public Promise<Long> readCurrentLsn() {
    return (hasPublication() ? EndedCascades.awaitRemoval(gateway) : Promise.done())
        .then(_ -> readGlobalTimestamp())
        .map(timestamp -> CurrentLsn.computeFrom(gateway, timestamp));
  }

  private boolean hasPublication() {
    return !gateway.getLatestSchema().listPublications().isEmpty();
  }

  private Promise<Long> readGlobalTimestamp() {
    return InternalRows.executeWithRetries(
        gateway,
        _ -> {
          var snapshot = new Snapshot(gateway);
          return new KeyReader(gateway, gateway.getLatestSchema(), snapshot, () -> {})
              .requireGlobalTimestamp()
              .map(_ -> snapshot.getTimestamp())
              .andFinally(snapshot::close);
        });
  }

  /**
   * Creates a slot whose stream starts exactly after the snapshot that {@code snapshotTaker}
   * yields. That is called once the logs are held.
   */
  public Promise<ReplicationSlot> createSlot(
      String name,
      int databaseId,
      boolean isTemporary,
      boolean delaysDeletes,
      Owner owner,
      Supplier<Promise<PinnedSnapshot>> snapshotTaker,
      Runnable cancellationCheck) {
    if (!SLOT_NAME.matcher(name).matches()) {
      throw new SqlException(
          SqlState.INVALID_NAME,
          "replication slot name \"%s\" must have 1 to 63 lower case letters, digits and underscores"
              .formatted(name));
    }
    var created =
        new ReplicationSlot(
            name,
            gateway.loop().getRandom().nextLong(),
            databaseId,
            isTemporary,
            delaysDeletes,
            State.CREATING,
            new StreamPosition(0, 0, 0),
            0,
            owner,
            null);
    return removeAbandonedSlots()
        .then(_ -> awaitCascadesOfOtherSlots(cancellationCheck))
        .then(_ -> store.editSlots(slots -> addSlot(slots, created)))
        .then(
            _ ->
                startSlot(created, snapshotTaker, cancellationCheck)
                    .recover(
                        failure ->
                            removeSlot(created)
                                .handle(
                                    _ -> Promise.failed(failure), _ -> Promise.failed(failure))));
  }

  /** Makes it unlikely that the snapshot is within a {@link JoinedTransaction} of another slot. */
  private Promise<Unit> awaitCascadesOfOtherSlots(Runnable cancellationCheck) {
    return store
        .readSlots()
        .then(
            slots ->
                slots.stream().anyMatch(slot -> slot.delaysDeletes() && slot.state() == State.READY)
                    ? EndedCascades.awaitRunningCascades(gateway, cancellationCheck)
                    : Promise.done());
  }

  private static Unit addSlot(List<ReplicationSlot> slots, ReplicationSlot created) {
    slots.remove(created);
    if (findSlot(slots, created.name()).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "replication slot \"%s\" already exists".formatted(created.name()));
    }
    if (slots.size() >= MAX_SLOT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "all %d replication slots are in use".formatted(MAX_SLOT_COUNT));
    }
    slots.add(created);
    return Unit.VALUE;
  }

  private Promise<ReplicationSlot> startSlot(
      ReplicationSlot created,
      Supplier<Promise<PinnedSnapshot>> snapshotTaker,
      Runnable cancellationCheck) {
    var copyCheck = new TableCopyCheck(store, this::getHold, created, cancellationCheck);
    return getHold(created)
        .acquire()
        .then(timestamp -> derivePosition(timestamp, cancellationCheck))
        .then(held -> copyCheck.readBacklogs(held.timestamp()).map(_ -> held))
        .then(
            held ->
                snapshotTaker
                    .get()
                    .then(
                        snapshot ->
                            skipChanges(created, held, snapshot.timestamp(), cancellationCheck)
                                .then(start -> copyCheck.checkSnapshot(start.lsn()).map(_ -> start))
                                .then(
                                    start ->
                                        store.updateSlot(
                                            created,
                                            slot ->
                                                slot.withState(State.READY)
                                                    .withOwner(
                                                        created.isTemporary()
                                                            ? created.owner()
                                                            : null)
                                                    .withPosition(
                                                        new StreamPosition(
                                                            start.timestamp(),
                                                            start.lsn(),
                                                            snapshot.catalogVersion()),
                                                        start.lsn(),
                                                        snapshot)))));
  }

  /**
   * Yields a position at or after {@code timestamp}. A subscriber compares the LSNs of its slots,
   * so they are counted on from the most advanced slot (L5).
   */
  private Promise<StreamPosition> derivePosition(long timestamp, Runnable cancellationCheck) {
    var unreadableTimestampsByHolderId = new HashMap<Long, Long>();
    return Promise.repeatUntilPresent(
        () ->
            store
                .readSlots()
                .then(
                    slots -> {
                      ReplicationSlot reference =
                          slots.stream()
                              .filter(
                                  slot ->
                                      slot.state() == State.READY
                                          && !Objects.equals(
                                              unreadableTimestampsByHolderId.get(slot.holderId()),
                                              slot.position().timestamp()))
                              .max(Comparator.comparingLong(slot -> slot.position().timestamp()))
                              .orElse(null);
                      if (reference == null) {
                        return Promise.of(Optional.of(new StreamPosition(timestamp, timestamp, 0)));
                      }
                      unreadableTimestampsByHolderId.put(
                          reference.holderId(), reference.position().timestamp());
                      return skipChanges(
                              reference,
                              reference.position(),
                              Math.max(timestamp, reference.position().timestamp()),
                              cancellationCheck)
                          .map(Optional::of)
                          .recover(
                              failure ->
                                  SlotHold.isLost(failure)
                                      ? Promise.of(Optional.empty())
                                      : Promise.failed(failure));
                    }));
  }

  private Promise<StreamPosition> skipChanges(
      ReplicationSlot holder, StreamPosition start, long endTimestamp, Runnable cancellationCheck) {
    checkLocalInvariant(
        start.timestamp() <= endTimestamp, "%s is after endTimestamp=%d", start, endTimestamp);
    var merger = new ChangeMerger(getHold(holder), start);
    return Promise.repeatWhile(
            () -> {
              cancellationCheck.run();
              return merger.getPosition().timestamp() == endTimestamp
                  ? Promise.of(false)
                  : merger.readTransactions(endTimestamp).map(_ -> true);
            })
        .map(_ -> merger.getPosition())
        .andFinally(merger::close);
  }

  /**
   * Acquires a slot. Its reader skips the transactions that committed below {@code startLsn}. It
   * has temporary files in {@code spillDirectory} of {@code disk}, which the node empties when it
   * starts. Without {@code joinsTransactions}, a row can precede its children.
   */
  public Promise<SlotReader> openSlot(
      String name,
      int databaseId,
      Owner owner,
      List<String> publicationNames,
      long startLsn,
      boolean joinsTransactions,
      Disk disk,
      String spillDirectory,
      Runnable cancellationCheck) {
    return getIdleSlot(name, owner)
        .then(
            slot -> {
              if (slot.databaseId() != databaseId) {
                throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "replication slot \"%s\" was not created in this database".formatted(name));
              }
              if (slot.state() != State.READY) {
                throw slot.state() == State.LOST
                    ? SlotHold.createLostError()
                    : SlotStore.createUndefinedError(name);
              }
              return new TableCopyCheck(store, this::getHold, slot, cancellationCheck)
                  .checkStart(startLsn)
                  .then(_ -> store.updateSlot(slot, current -> current.withOwner(owner)));
            })
        .map(
            slot ->
                new SlotReader(
                    store,
                    getHold(slot),
                    slot,
                    publicationNames,
                    startLsn,
                    joinsTransactions,
                    () -> new TemporaryFile(gateway.loop(), disk, spillDirectory)));
  }

  /** Fails with 55006 while another session uses the slot. */
  public Promise<Unit> dropSlot(String name, Owner session) {
    return getIdleSlot(name, session).then(this::removeSlot);
  }

  public Promise<Unit> dropTemporarySlots(Owner session) {
    return store
        .readSlots()
        .then(
            slots ->
                Parallel.forEach(
                    slots.stream()
                        .filter(slot -> slot.isTemporary() && session.equals(slot.owner()))
                        .toList(),
                    1,
                    this::removeSlot));
  }

  /** One event loop of each node must call this. */
  public void scheduleClockAdvance() {
    CurrentLsn.scheduleAdvance(gateway, /* minTimestamp= */ 0);
  }

  /**
   * Periodically removes the remains of failed sessions and finds lost slots, while {@code
   * isResponsible} holds.
   */
  public void scheduleCleanup(BooleanSupplier isResponsible) {
    gateway
        .loop()
        .sleep(CLEANUP_INTERVAL_MILLIS)
        .then(
            _ ->
                isResponsible.getAsBoolean() && hasPublication()
                    ? removeAbandonedSlots()
                        .then(_ -> listSlots())
                        .then(slots -> Parallel.forEach(slots, 1, this::probeIdleSlot))
                    : Promise.done())
        .onComplete((_, _) -> scheduleCleanup(isResponsible));
  }

  /** Without a reader, nothing else would show that a partition has released the slot's hold. */
  private Promise<Unit> probeIdleSlot(ReplicationSlot slot) {
    if (slot.state() != State.READY || slot.owner() != null) {
      return Promise.done();
    }
    return getHold(slot)
        .checkHeld()
        .recover(
            failure ->
                SlotHold.isLost(failure)
                    ? store.recordLoss(slot).then(_ -> getHold(slot).release())
                    : Promise.failed(failure));
  }

  private Promise<Unit> removeAbandonedSlots() {
    return store
        .readSlots()
        .then(
            slots ->
                listLiveOwners(slots)
                    .then(
                        owners ->
                            Parallel.forEach(
                                slots,
                                1,
                                slot -> {
                                  if (slot.state() == State.DROPPING
                                      || ((slot.isTemporary() || slot.state() == State.CREATING)
                                          && !isActive(slot, owners))) {
                                    return removeSlot(slot);
                                  }
                                  return slot.state() == State.LOST
                                      ? getHold(slot).release()
                                      : Promise.done();
                                })));
  }

  private Promise<Unit> removeSlot(ReplicationSlot slot) {
    return store
        .editSlots(
            slots -> {
              slots.replaceAll(
                  other ->
                      other.holderId() == slot.holderId()
                              && Objects.equals(other.owner(), slot.owner())
                          ? other.withState(State.DROPPING)
                          : other);
              return slots.stream()
                  .noneMatch(
                      other ->
                          other.holderId() == slot.holderId() && other.state() != State.DROPPING);
            })
        .then(
            isDropped ->
                isDropped
                    ? getHold(slot).release()
                    : Promise.failed(SlotStore.createAcquiredError(slot.name())))
        .then(
            _ ->
                store.editSlots(
                    slots -> slots.removeIf(other -> other.holderId() == slot.holderId())))
        .map(_ -> Unit.VALUE);
  }

  private Promise<ReplicationSlot> getIdleSlot(String name, Owner session) {
    return store
        .readSlots()
        .map(slots -> findSlot(slots, name).orElseThrow(() -> SlotStore.createUndefinedError(name)))
        .then(
            slot ->
                listLiveOwners(List.of(slot))
                    .map(
                        owners -> {
                          if (isActive(slot, owners) && !session.equals(slot.owner())) {
                            throw new SqlException(
                                SqlState.OBJECT_IN_USE,
                                "replication slot \"%s\" is active for PID %d"
                                    .formatted(name, requireNonNull(slot.owner()).processId()));
                          }
                          return slot;
                        }));
  }

  private Promise<Set<Owner>> listLiveOwners(List<ReplicationSlot> slots) {
    return slots.stream().allMatch(slot -> slot.owner() == null)
        ? Promise.of(Set.of())
        : sessionLister.get();
  }

  private static boolean isActive(ReplicationSlot slot, Set<Owner> liveOwners) {
    return slot.owner() != null && liveOwners.contains(slot.owner());
  }

  private static Optional<ReplicationSlot> findSlot(List<ReplicationSlot> slots, String name) {
    return slots.stream()
        .filter(slot -> slot.name().equals(name) && slot.state() != State.DROPPING)
        .findFirst();
  }

  private SlotHold getHold(ReplicationSlot slot) {
    return new SlotHold(gateway, metadata, slot.holderId());
  }
}
