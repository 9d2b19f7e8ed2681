package io.kindb.partition.leader;

import io.kindb.catalog.CascadeReach;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.read.PinnedState;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionState;
import io.kindb.partition.state.SpilledCascade;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests catalog versions against the fence (I13), and advances it for a rollout (I14). */
public final class CatalogFence {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFence.class);
  private static final long DRAIN_POLL_MILLIS = 5;

  private final Leadership leadership;

  private Promise<Unit> fenceApplied = Promise.done();
  private @Nullable IncompleteRelations incompleteRelations;

  public CatalogFence(Leadership leadership) {
    this.leadership = leadership;
  }

  /** Returns the refusal of {@code tag}, or null if it is accepted and the node has its schema. */
  public @Nullable PartitionResponse findRefusal(FenceTag tag) {
    PartitionResponse refusal = findVersionRefusal(tag);
    if (refusal != null) {
      return refusal;
    }
    if (findUnprovenIds(tag) != null) {
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.PartitionBehind();
    }
    if (tag.version() > leadership.fence.installedVersion()) {
      // Closing the predecessor too keeps its readers from values that only this version allows.
      proposeFence(new Fence(0, tag.version(), tag.version()));
    }
    return null;
  }

  /** As {@link #findRefusal}, for a request that locks or writes {@code keys}. */
  public @Nullable PartitionResponse findWriteRefusal(FenceTag tag, Supplier<Stream<byte[]>> keys) {
    PartitionResponse refusal = findRefusal(tag);
    return refusal != null ? refusal : findIncompleteRelation(tag, keys, /* isWrite= */ true);
  }

  /** As the overload for keys. A cascade also reads no entries that await their repair. */
  public @Nullable PartitionResponse findReadRefusal(PartitionRequest.Read<?> read) {
    return read instanceof PartitionRequest.ScanEntries scan
            && scan.tag().cascadeStep()
            && leadership.isAwaitingRepair(scan.startKey())
        ? new PartitionResponse.PartitionBehind()
        : findReadRefusal(read.tag(), read::streamKeys);
  }

  /**
   * As {@link #findRefusal}, for a read of {@code keys}. The relations that are proven complete
   * stay readable under a version that this partition has lost. That leaves the fence unchanged, so
   * the metadata leader can still undo the version.
   */
  public @Nullable PartitionResponse findReadRefusal(FenceTag tag, Supplier<Stream<byte[]>> keys) {
    Fence.IdRange unprovenIds = findUnprovenIds(tag);
    PartitionResponse refusal =
        unprovenIds != null && !tag.cascadeStep() && !containsAnyKey(unprovenIds, keys.get())
            ? findVersionRefusal(tag)
            : findRefusal(tag);
    return refusal != null ? refusal : findIncompleteRelation(tag, keys, /* isWrite= */ false);
  }

  /** Returns whether {@link #findReadRefusal} accepts every read of {@code tag}. */
  public boolean acceptsAllReads(FenceTag tag) {
    return leadership.fence.incompleteIds().isEmpty()
        && findUnprovenIds(tag) == null
        && findRefusal(tag) == null;
  }

  /** A pinned state is not fenced, but lacks the data that the partition lacks now. */
  public PinnedState.RelationCheck createRelationCheck() {
    Schema schema = leadership.context.schemas().findLatestSchema();
    Fence.IdRange unprovenIds =
        findUnprovenIds(FenceTag.forTransaction(leadership.context.schemas().getLatestVersion()));
    IncompleteRelations relations =
        schema == null || leadership.fence.incompleteIds().isEmpty()
            ? null
            : getIncompleteRelations(schema);
    boolean isLossCommitted = isLossCommitted();
    return read -> {
      if (unprovenIds != null && containsAnyKey(unprovenIds, read.streamKeys())) {
        return new PartitionResponse.PartitionBehind();
      }
      return relations == null
          ? null
          : relations.findRefusal(read.streamKeys(), /* isWrite= */ false, isLossCommitted);
    };
  }

  private static boolean containsAnyKey(Fence.IdRange range, Stream<byte[]> keys) {
    return keys.mapToInt(Keys::getRelationId).anyMatch(range::containsId);
  }

  /** Returns null unless this leader is deposed, or a log has lost a schema change. */
  private Fence.@Nullable IdRange findUnprovenIds(FenceTag tag) {
    return leadership.fence.findUnprovenIds(tag.version(), Integer.MAX_VALUE);
  }

  /** A committed cascade waits for the repair of a relation, and is not refused afterwards. */
  private @Nullable PartitionResponse findIncompleteRelation(
      FenceTag tag, Supplier<Stream<byte[]>> keys, boolean isWrite) {
    if (leadership.fence.incompleteIds().isEmpty() || tag.cascadeStep()) {
      return null;
    }
    Schema schema = leadership.context.schemas().findSchema(tag.version());
    if (schema == null) {
      return new PartitionResponse.SenderBehind(tag.version() + 1);
    }
    return getIncompleteRelations(schema).findRefusal(keys.get(), isWrite, isLossCommitted());
  }

  /** A deposed leader has missed versions too, but cannot commit the fence that records that. */
  private boolean isLossCommitted() {
    return leadership
        .state
        .getFence()
        .incompleteIds()
        .containsAll(leadership.fence.incompleteIds());
  }

  private IncompleteRelations getIncompleteRelations(Schema schema) {
    if (!isLossCommitted()) {
      return new IncompleteRelations(schema.getCatalog(), leadership.fence.incompleteIds());
    }
    if (incompleteRelations == null
        || !incompleteRelations.matchesInputs(
            schema.getVersion(), leadership.fence.incompleteIds())) {
      incompleteRelations =
          new IncompleteRelations(schema.getCatalog(), leadership.fence.incompleteIds());
      for (String cause : incompleteRelations.listCauses()) {
        LOGGER.warn(
            "partitionId={} has lost a schema change, and refuses what depends on {}",
            leadership.getPartitionId(),
            cause);
      }
    }
    return incompleteRelations;
  }

  private @Nullable PartitionResponse findVersionRefusal(FenceTag tag) {
    long minimumVersion =
        tag.cascadeStep()
            ? leadership.fence.minStepVersion()
            : leadership.fence.minTransactionVersion();
    long nodeVersion = leadership.context.schemas().getLatestVersion();
    if (tag.version() > nodeVersion) {
      leadership.context.catalogRefresher().accept(tag.version());
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.PartitionBehind();
    }
    // A version exists only after the one two below it has been retired everywhere.
    minimumVersion = Math.max(minimumVersion, nodeVersion - 1);
    if (tag.version() < minimumVersion) {
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.SenderBehind(minimumVersion);
    }
    return null;
  }

  public boolean hasAcceptedVersionAbove(long catalogVersion) {
    return leadership.fence.installedVersion() > catalogVersion;
  }

  public Promise<PartitionResponse> advanceFence(PartitionRequest.AdvanceFence request) {
    Fence.IdRange unprovenIds =
        leadership.fence.findUnprovenIds(
            request.fence().installedVersion(), request.previousNextId());
    proposeFence(
        unprovenIds == null || unprovenIds.startId() >= unprovenIds.endId()
            ? request.fence()
            : request.fence().withIncompleteIds(unprovenIds));
    long deadlineMillis = leadership.getMonotonicMillis() + request.drainTimeoutMillis();
    return fenceApplied.then(
        _ -> new Drain(request.fence().minTransactionVersion()).awaitCompletion(deadlineMillis));
  }

  /**
   * Records the ids of the jobs that ended before cluster version 4, whose fences have no bound. A
   * fence has one live version exactly if no job has published a version since the last one ended.
   */
  public void recordIdBoundAfterUpgrade() {
    Fence fence = leadership.fence;
    if (fence.completedIdBound() != 0 || fence.minStepVersion() != fence.installedVersion()) {
      return;
    }
    Schema schema = leadership.context.schemas().findSchema(fence.installedVersion());
    if (schema != null && schema.getCatalog().nextId() > Catalog.INITIAL.nextId()) {
      // The version is not recorded, since a rollout from before the activation may still arrive.
      proposeFence(fence.withCompletion(fence.completedVersion(), schema.getCatalog().nextId()));
    }
  }

  private void proposeFence(Fence requested) {
    Fence advanced = leadership.fence.advanceTo(requested);
    if (!advanced.equals(leadership.fence)) {
      leadership.fence = advanced;
      leadership.context.leaderListener().recordFenceChange();
      var applied = new Promise<Unit>();
      fenceApplied = applied;
      leadership.propose(new Effect.AdvanceFence(advanced), () -> applied.complete(Unit.VALUE));
    }
  }

  /**
   * The work that a rollout of {@code catalogVersion} waits for: the prepared transactions of
   * earlier versions, and those of their cascades that can reach a table that it changes. Such work
   * never reappears once its version is closed, so even a deposed leader's answer is true.
   */
  private final class Drain {
    private final PartitionState state = leadership.state;
    private final long catalogVersion;

    /** Later ones are steps, of a cascade that is either awaited at its root or unaffected. */
    private final List<TransactionId> preparedIds;

    Drain(long catalogVersion) {
      this.catalogVersion = catalogVersion;
      preparedIds =
          state.getPrepared().stream()
              .filter(prepare -> prepare.catalogVersion() < catalogVersion)
              .map(Effect.Prepare::id)
              .toList();
    }

    Promise<PartitionResponse> awaitCompletion(long deadlineMillis) {
      return Promise.repeatWhile(
              () ->
                  leadership.isActive()
                          && leadership.getMonotonicMillis() < deadlineMillis
                          && !isComplete()
                      ? leadership.context.loop().sleep(DRAIN_POLL_MILLIS).map(_ -> true)
                      : Promise.of(false))
          .map(
              _ ->
                  new PartitionResponse.FenceStatus(
                      state.getFence(), isComplete(), findCascadeTableId()));
    }

    private boolean isComplete() {
      return preparedIds.stream().noneMatch(state::isPrepared)
          && streamAffectedTombstones().findAny().isEmpty()
          && streamAffectedSpills().findAny().isEmpty();
    }

    private int findCascadeTableId() {
      return streamAffectedTombstones()
          .min(Comparator.comparingInt(Tombstone::depth))
          .map(tombstone -> Keys.getRelationId(tombstone.rowKey()))
          .or(() -> streamAffectedSpills().findFirst().map(SpilledCascade::tableId))
          .orElse(0);
    }

    private Stream<Tombstone> streamAffectedTombstones() {
      return state.getTombstones().stream()
          .filter(tombstone -> tombstone.catalogVersion() < catalogVersion)
          .filter(tombstone -> tombstone.followsAny(this::isAffected));
    }

    private Stream<SpilledCascade> streamAffectedSpills() {
      return state.getSpillStore().getCascades().stream()
          .filter(cascade -> cascade.catalogVersion() < catalogVersion)
          .filter(cascade -> cascade.foreignKeyIds().stream().anyMatch(this::isAffected));
    }

    /** Until the node has {@code catalogVersion}, every earlier cascade counts as affected. */
    private boolean isAffected(int foreignKeyId) {
      if (leadership.context.schemas().getLatestVersion() < catalogVersion) {
        leadership.context.catalogRefresher().accept(catalogVersion);
      }
      CascadeReach reach = leadership.context.schemas().findCascadeReach(catalogVersion);
      return reach == null || reach.isAffected(foreignKeyId);
    }
  }
}
