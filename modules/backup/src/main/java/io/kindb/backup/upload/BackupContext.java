package io.kindb.backup.upload;

import static java.util.Objects.requireNonNull;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveWriter;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.Cut;
import io.kindb.backup.archive.ObjectStore;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.TaskTable;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.metadata.LogHoldUpdate;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.PartitionRouter;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Codec;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.codec.RecordCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the duties of one {@link BackupCoordinator} share: its state, and the calls to other nodes.
 */
final class BackupContext {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupContext.class);
  private static final Codec<BackupState> STATE_CODEC = RecordCodec.create(BackupState.class);
  private static final long RETRY_DELAY_MILLIS = 500;

  final Gateway gateway;
  final EventLoop loop;
  final MetadataLeadership leadership;
  final OwnershipExchange ownership;

  private final NodeRuntime runtime;
  private final ObjectStore.Factory stores;

  /** The last failure of each activity that has not succeeded since. */
  private final SortedMap<String, String> problemsByActivity = new TreeMap<>();

  /** Includes the proposed changes. */
  private @Nullable BackupState state;

  private Promise<Unit> lastSave = Promise.done();

  /** Both are null while {@code state} is, and are replaced when a backup starts. */
  private @Nullable ExpectedIndex expectedIndex;

  private @Nullable BackupClock clock;

  /** Fails each unfinished call to the destination, which may hang. */
  private final Set<Runnable> abortActions = new LinkedHashSet<>();

  BackupContext(
      NodeRuntime runtime,
      Gateway gateway,
      MetadataLeadership leadership,
      ObjectStore.Factory stores,
      OwnershipFile ownershipFile) {
    this.runtime = runtime;
    this.gateway = gateway;
    this.leadership = leadership;
    this.stores = stores;
    loop = gateway.loop();
    ownership = new OwnershipExchange(gateway, leadership, ownershipFile);
    byte[] storedState = leadership.getUnloggedState().backupState();
    state =
        storedState == null
            ? null
            : gateway.clusterVersion().decode(STATE_CODEC, storedState, "the state of a backup");
    if (state != null) {
      adoptBackup(state);
    }
  }

  /** Makes {@code initialState} the origin of the expected indexes and of the measured time. */
  void adoptBackup(BackupState initialState) {
    expectedIndex = new ExpectedIndex(initialState);
    clock = new BackupClock(runtime, loop, initialState.getLastMeasuredCut());
  }

  ExpectedIndex getExpectedIndex() {
    return requireNonNull(expectedIndex, "the cluster has no backup");
  }

  BackupClock getClock() {
    return requireNonNull(clock, "the cluster has no backup");
  }

  @Nullable BackupState findState() {
    return state;
  }

  BackupState getState() {
    return requireNonNull(state, "the cluster has no backup");
  }

  BackupState.Phase getPhase() {
    return state == null ? BackupState.Phase.STOPPED : state.phase();
  }

  BackupState.@Nullable Chain findChain() {
    return state == null ? null : state.chain();
  }

  /** Throws if the chain has ended, which ends the work for it. */
  BackupState.Chain getChain(long chainId) {
    if (!isCurrent(chainId)) {
      throw new ChainEndedException();
    }
    return requireNonNull(findChain());
  }

  /** Takes effect at once, and yields the state when it is replicated. */
  Promise<BackupState> saveState(BackupState newState) {
    state = newState;
    if (newState.phase() == BackupState.Phase.STOPPED) {
      abortActions.forEach(loop::execute);
      abortActions.clear();
    }
    lastSave =
        leadership.propose(
            new MetadataCommand.SaveBackupState(
                gateway.clusterVersion().encode(STATE_CODEC, newState)));
    return lastSave.map(_ -> newState);
  }

  /** Completes when the current state is replicated. */
  Promise<Unit> awaitReplication() {
    return lastSave;
  }

  /** Ends the chain after a gap. A new one follows, with a new base. */
  <T> Promise<T> endChain(long chainId, String reason) {
    getChain(chainId);
    LOGGER.warn("the backup has a gap, and takes a new base: {}", reason);
    return saveState(getState().withoutChain())
        .then(_ -> Promise.failed(new ChainEndedException()));
  }

  Cut drawCut() {
    return Cut.drawCut(runtime);
  }

  ClusterImage getImage() {
    return leadership.getState().image();
  }

  int getPartitionCount() {
    return getImage().topology().getPartitionCount();
  }

  Archive openArchive(String url) {
    return new Archive(stores, url, gateway.clusterVersion());
  }

  /**
   * Runs {@code access} to the current destination on a worker thread, unless this cluster may be a
   * copy. Fails when the backup stops, so that a call that hangs does not delay the next backup.
   */
  <T> Promise<T> accessArchive(Function<ArchiveWriter, T> access) {
    String url = getState().url();
    Archive archive = openArchive(url);
    ExpectedIndex expected = getExpectedIndex();
    var writer = new ArchiveWriter(archive, () -> expected.checkIndex(archive));
    var result = new Promise<T>();
    Runnable abortAction = () -> result.fail(new ChainEndedException());
    abortActions.add(abortAction);
    ownership
        .confirmOwnership()
        .then(
            isOwner -> {
              // After a stop, the ownership may be that of the next backup's destination.
              if (!expected.equals(expectedIndex)) {
                throw new ChainEndedException();
              } else if (!isOwner) {
                throw OwnershipExchange.createRefusal(url);
              }
              return loop.executeBlocking(() -> access.apply(writer));
            })
        .andFinally(() -> abortActions.remove(abortAction))
        .forwardTo(result);
    return result;
  }

  /** Waits for the expected index. The other nodes' tasks know only the cluster's id. */
  Promise<Unit> awaitOwnership(long chainId, String activity) {
    return retryInChain(chainId, activity, _ -> accessArchive(ArchiveWriter::checkOwner));
  }

  /** Repeats {@code write}. Fails if it finds objects missing, which must be uploaded again. */
  Promise<Unit> writeManifest(long chainId, String activity, Predicate<ArchiveWriter> write) {
    return retryInChain(chainId, activity, _ -> accessArchive(write::test))
        .map(
            isComplete -> {
              if (!isComplete) {
                throw new BackupException(
                    "%s lacks objects that were just written; every node must see the same destination",
                    getState().url());
              }
              return Unit.VALUE;
            });
  }

  BackupRequest.Destination createDestination(long chainId) {
    return new BackupRequest.Destination(getState().url(), getImage().clusterId(), chainId);
  }

  Promise<BackupResponse> runTask(long chainId, int nodeId, BackupRequest.Task task) {
    return TaskTable.awaitTask(
        /* maxLostCallCount= */ 1,
        () -> {
          getChain(chainId);
          return loop.getMessenger()
              .call(BackupRequest.SERVICE, nodeId, 0, task, TaskTable.CALL_TIMEOUT_MILLIS);
        });
  }

  /**
   * Applies an update of a hold to the metadata group, and sends {@code request} to every
   * partition.
   */
  Promise<Unit> updateHolds(LogHoldUpdate update, PartitionRequest<?> request) {
    List<Integer> partitionIds = IntStream.rangeClosed(1, getPartitionCount()).boxed().toList();
    return leadership
        .propose(new MetadataCommand.UpdateLogHold(update))
        .then(
            _ ->
                Parallel.forEach(
                    partitionIds,
                    PartitionRouter.MAX_FOREGROUND_REQUEST_COUNT,
                    partitionId ->
                        gateway.router().send(partitionId, request).map(_ -> Unit.VALUE)));
  }

  /**
   * Repeats {@code attempt}, with the number of earlier ones, until it succeeds or the chain ends.
   */
  <T> Promise<T> retryInChain(long chainId, String activity, IntFunction<Promise<T>> attempt) {
    int[] attemptCount = {0};
    return Promise.repeatUntilPresent(
            () -> {
              getChain(chainId);
              return tryOnce(activity, () -> attempt.apply(attemptCount[0]++));
            })
        .andFinally(() -> problemsByActivity.remove(activity));
  }

  /** Yields nothing after an operational failure, which it records, and after a pause. */
  <T> Promise<Optional<T>> tryOnce(String activity, Supplier<Promise<T>> attempt) {
    return Promise.start(attempt)
        .handle(
            value -> {
              problemsByActivity.remove(activity);
              return Promise.of(Optional.of(value));
            },
            failure -> {
              if (!(failure instanceof OperationalFailure)) {
                return Promise.failed(failure);
              }
              if (leadership.isActive()
                  && getPhase() != BackupState.Phase.STOPPED
                  && !(failure instanceof ChainEndedException)) {
                recordProblem(activity, activity + " failed: " + failure.getMessage());
              }
              return leadership.sleep(RETRY_DELAY_MILLIS).map(_ -> Optional.empty());
            });
  }

  @Nullable String findFailure() {
    return problemsByActivity.isEmpty() ? null : problemsByActivity.firstEntry().getValue();
  }

  void clearProblems() {
    problemsByActivity.clear();
  }

  void recordProblem(String activity, String problem) {
    if (problemsByActivity.isEmpty()) {
      LOGGER.warn("the backup is delayed: {}", problem);
    }
    problemsByActivity.put(activity, problem);
  }

  private boolean isCurrent(long chainId) {
    BackupState.Chain chain = findChain();
    return leadership.isActive() && chain != null && chain.id() == chainId;
  }

  private static final class ChainEndedException extends RuntimeException
      implements OperationalFailure {
    private static final long serialVersionUID = 1;

    ChainEndedException() {
      super("the chain of the backup has ended", null, false, false);
    }
  }
}
