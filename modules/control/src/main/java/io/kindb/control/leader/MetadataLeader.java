package io.kindb.control.leader;

import io.kindb.control.ClusterInspector;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.control.job.BlockService;
import io.kindb.control.job.CascadeGate;
import io.kindb.control.job.JobQueue;
import io.kindb.control.job.JobRunner;
import io.kindb.control.job.LostVersionCloser;
import io.kindb.control.membership.ApplicantProbe;
import io.kindb.control.metadata.JobHeader;
import io.kindb.control.metadata.LogHoldUpdate;
import io.kindb.control.metadata.MetadataCommand;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.kvclient.Gateway;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Promise;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Runs the metadata leader's duties for one {@link MetadataLeadership}, and answers its requests.
 */
public final class MetadataLeader {

  private static final long MIN_WATCH_TIMEOUT_MILLIS = 1_000;
  private static final long ADOPTION_POLL_MILLIS = 50;
  private static final int ENCRYPTION_KEY_BYTES = 32;

  private final Messenger messenger;
  private final RandomGenerator random;
  private final MetadataLeadership leadership;
  private final ImageStore imageStore;
  private final TopologyManager topologyManager;
  private final GatewayManager gatewayManager;
  private final Version1CascadeMonitor version1Cascades;
  private final JobQueue jobQueue;
  private final JobRunner jobRunner;
  private final BlockService blockService;
  private final CascadeGate cascadeGate;
  private final LostVersionCloser versionCloser;
  private final ImageAdopter imageAdopter;

  /** {@code gateway} is that of loop 0. */
  public MetadataLeader(
      Gateway gateway,
      MetadataLeadership leadership,
      ImageStore imageStore,
      ClusterInspector inspector) {
    this.leadership = leadership;
    this.imageStore = imageStore;
    messenger = gateway.loop().getMessenger();
    random = gateway.loop().getRandom();
    topologyManager = new TopologyManager(gateway.loop(), leadership, inspector);
    version1Cascades = new Version1CascadeMonitor(gateway, leadership, topologyManager);
    gatewayManager = new GatewayManager(gateway.loop(), leadership);
    jobQueue = new JobQueue(gateway.loop(), leadership);
    jobRunner = new JobRunner(gateway, leadership, imageStore, jobQueue, this::acquireDdlLock);
    blockService = new BlockService(gateway.loop(), leadership);
    versionCloser = new LostVersionCloser(gateway, leadership);
    imageAdopter = new ImageAdopter(gateway.loop(), leadership, versionCloser);
    cascadeGate = new CascadeGate(gateway, leadership);
  }

  public void start() {
    topologyManager.start();
    gatewayManager.start();
    version1Cascades.start();
    jobRunner.start();
    blockService.start();
    versionCloser.start();
  }

  public boolean isActive() {
    return leadership.isActive();
  }

  /** Fails with {@link UnreachableException} if the leadership ends first. */
  public Promise<MetadataResponse> handleRequest(int sourceNodeId, MetadataRequest request) {
    Promise<MetadataResponse> response =
        Promise.start(() -> dispatchRequest(sourceNodeId, request));
    response.onComplete(
        (_, failure) -> {
          if (failure != null && !(failure instanceof OperationalFailure)) {
            leadership.scheduleRestart();
          }
        });
    return response;
  }

  private Promise<MetadataResponse> dispatchRequest(int sourceNodeId, MetadataRequest request) {
    return switch (request) {
      case MetadataRequest.Watch watch -> handleWatch(sourceNodeId, watch);
      case MetadataRequest.AdmitNode(NodeDescriptor node) -> admitNode(sourceNodeId, node);
      case MetadataRequest.RemoveGateway(NodeDescriptor sender) ->
          gatewayManager
              .removeStoppedGateway(sourceNodeId, sender)
              .map(_ -> new MetadataResponse.Done());
      case MetadataRequest.ReportMove report -> {
        topologyManager.recordMove(report.groupId(), report.moveCount());
        yield Promise.of(new MetadataResponse.Done());
      }
      case MetadataRequest.AcquireDdlLock acquire -> acquireDdlLock(acquire);
      case MetadataRequest.ReleaseDdlLock(TransactionId requestId) ->
          Promise.of(jobQueue.releaseDdlLock(requestId));
      case MetadataRequest.AwaitCascades await -> cascadeGate.awaitCascades(await);
      case MetadataRequest.StartJob start ->
          jobQueue.startJob(
              start.header(),
              new MetadataCommand.StartJob(start.header(), start.steps()),
              start.startToken());
      case MetadataRequest.StartBlock(JobHeader header) ->
          jobQueue.startJob(header, new MetadataCommand.StartBlock(header), 0);
      case MetadataRequest.StartBatch start ->
          blockService.startBatch(start.jobId(), start.batch());
      case MetadataRequest.AwaitBatch await ->
          blockService.awaitBatch(await.jobId(), await.batchNumber());
      case MetadataRequest.CancelBatch cancel ->
          blockService.cancelBatch(cancel.jobId(), cancel.batchNumber());
      case MetadataRequest.RenewBlock(long jobId) -> blockService.renewBlock(jobId);
      case MetadataRequest.EndBlock(long jobId) -> blockService.endBlock(jobId);
      case MetadataRequest.AwaitJob(long jobId) -> jobQueue.awaitJob(jobId);
      case MetadataRequest.CancelJob(long jobId) -> jobQueue.cancelJob(jobId);
      case MetadataRequest.GetJobOwner(boolean revokesStartToken) ->
          jobQueue.describeOwner(revokesStartToken);
      case MetadataRequest.GetStartToken _ -> Promise.of(jobQueue.issueStartToken());
      case MetadataRequest.ListJobs _ ->
          leadership
              .confirm()
              .map(
                  _ ->
                      new MetadataResponse.Jobs(
                          Stream.concat(
                                  jobRunner.listJobs().stream(), cascadeGate.listWaiters().stream())
                              .toList()));
      case MetadataRequest.Decommission(int nodeId) ->
          topologyManager.decommissionNode(nodeId).map(MetadataResponse.Administered::new);
      case MetadataRequest.StartDecommission(List<Integer> nodeIds) ->
          topologyManager.startDecommission(nodeIds).map(MetadataResponse.Administered::new);
      case MetadataRequest.Configure(var settings) ->
          topologyManager.configureCluster(settings).map(MetadataResponse.Administered::new);
      case MetadataRequest.UpdateLogHold(LogHoldUpdate update) ->
          leadership
              .propose(new MetadataCommand.UpdateLogHold(update))
              .map(_ -> new MetadataResponse.Done());
      case MetadataRequest.GetCatalog get -> leadership.confirm().then(_ -> readCatalog(get));
      case MetadataRequest.GetEncryptionKey _ -> getEncryptionKey();
      case MetadataRequest.CountPendingMoves _ ->
          Promise.of(
              topologyManager
                  .countPendingMoves()
                  .<MetadataResponse>map(MetadataResponse.PendingMoves::new)
                  .orElseGet(MetadataResponse.Pending::new));
    };
  }

  private Promise<MetadataResponse> getEncryptionKey() {
    byte[] key = leadership.getUnloggedState().encryptionKey();
    if (key != null) {
      return Promise.of(new MetadataResponse.EncryptionKey(key));
    }
    var newKey = new byte[ENCRYPTION_KEY_BYTES];
    random.nextBytes(newKey);
    return leadership
        .propose(new MetadataCommand.CreateEncryptionKey(newKey))
        .then(_ -> getEncryptionKey());
  }

  private Promise<MetadataResponse> readCatalog(MetadataRequest.GetCatalog request) {
    return leadership
        .getLog()
        .readCatalog(request.holderId(), request.version())
        .map(
            catalog ->
                catalog
                    .<MetadataResponse>map(MetadataResponse.LoggedCatalog::new)
                    .orElseGet(MetadataResponse.Rejected::new));
  }

  private Promise<MetadataResponse> acquireDdlLock(MetadataRequest.AcquireDdlLock request) {
    if (!imageAdopter.isAdopting()) {
      if (!leadership.getState().hasUnresolvedRestore()) {
        return jobQueue.acquireDdlLock(request);
      }
      versionCloser.startResolution();
    }
    return leadership.sleep(ADOPTION_POLL_MILLIS).map(_ -> new MetadataResponse.Pending());
  }

  /** Asks the node first, because a delayed request may name a store that was removed since. */
  private Promise<MetadataResponse> admitNode(int sourceNodeId, NodeDescriptor node) {
    Topology known = imageStore.getTopology();
    Topology logged = leadership.getState().image().topology();
    if (known.nextNodeId() > logged.nextNodeId()
        || known.getGateways().assignedIdCount() > logged.getGateways().assignedIdCount()) {
      // The log has lost admissions, whose ids must not be reused. The applicant repeats its
      // request.
      return Promise.of(new MetadataResponse.Rejected());
    }
    return ApplicantProbe.checkWaiting(messenger, node, sourceNodeId)
        .then(isWaiting -> isWaiting ? admitWaitingNode(node) : Promise.of(false))
        .map(
            isAdmitted ->
                isAdmitted
                    ? new MetadataResponse.Update(
                        new ImageUpdate.Snapshot(leadership.getState().image()))
                    : new MetadataResponse.Rejected());
  }

  private Promise<Boolean> admitWaitingNode(NodeDescriptor node) {
    return node.isGateway()
        ? gatewayManager.admitGateway(node)
        : topologyManager.admitNode(node).map(_ -> true);
  }

  private Promise<MetadataResponse> handleWatch(int nodeId, MetadataRequest.Watch watch) {
    if (watch.sender().isGateway()) {
      gatewayManager.recordHeartbeat(nodeId, watch.sender());
      return answerWatch(nodeId, watch);
    }
    topologyManager.recordHeartbeat(nodeId, watch.sender(), watch.servesReads(), watch.hasPins());
    topologyManager.recordDiskReport(nodeId, watch.disk());
    versionCloser.recordWatch(nodeId, watch.catalogVersion());
    return watch.reportsRestore()
        ? leadership
            .propose(new MetadataCommand.RecordRestore())
            .map(_ -> new MetadataResponse.Done())
        : answerWatch(nodeId, watch);
  }

  /** A node that is ahead gets no update, so it is not ready, until its image is adopted. */
  private Promise<MetadataResponse> answerWatch(int nodeId, MetadataRequest.Watch watch) {
    if (!imageAdopter.isAhead(watch)) {
      return watchImage(watch);
    }
    imageAdopter.startAdoption(nodeId, watch);
    return leadership
        .waitUntil(() -> !imageAdopter.isAhead(watch), MetadataRequest.MAX_WAIT_MILLIS)
        .map(_ -> new MetadataResponse.Pending());
  }

  /**
   * A new catalog version is delivered at once. Other revisions first collect for an interval,
   * because joins and moves create several a second and each goes to every member.
   *
   * <p>A revision answers all watches together. Their timeouts are random, so that the following
   * responses, and the pings that long polls cause, do not reach this node's network in bursts.
   */
  private Promise<MetadataResponse> watchImage(MetadataRequest.Watch watch) {
    long timeoutMillis = random.nextLong(MIN_WATCH_TIMEOUT_MILLIS, MetadataRequest.MAX_WAIT_MILLIS);
    long intervalMillis =
        Math.min(timeoutMillis, imageStore.getTopology().computeRequestIntervalMillis());
    return leadership
        .waitUntil(
            () -> !watch.awaitChange() || imageStore.getCatalogRevision() > watch.revision(),
            intervalMillis)
        .then(
            _ ->
                leadership.waitUntil(
                    () ->
                        !watch.awaitChange() || imageStore.getImage().revision() > watch.revision(),
                    timeoutMillis - intervalMillis))
        .map(_ -> new MetadataResponse.Update(imageStore.createUpdate(watch.revision())));
  }
}
