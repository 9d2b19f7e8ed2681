package io.kindb.control.membership;

import static java.util.Objects.requireNonNull;

import io.kindb.control.ControlOptions;
import io.kindb.control.image.ClusterImage;
import io.kindb.control.image.ImageStore;
import io.kindb.control.image.ImageUpdate;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.RecordFile;
import io.kindb.control.metadata.MetadataClient;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.metadata.MetadataResponse;
import io.kindb.control.metadata.MetadataStateMachine;
import io.kindb.replication.CommittedState;
import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes this node a member of a cluster, and then admits others. Owned by loop 0. */
public final class Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);
  private static final long JOIN_TIMEOUT_MILLIS = 5_000;
  private static final long MIN_JOIN_INTERVAL_MILLIS = 100;
  private static final long MAX_JOIN_INTERVAL_MILLIS = 1_000;
  private static final long REFUSAL_LOG_INTERVAL_MILLIS = 5_000;
  private static final int MAX_KNOWN_ADDRESS_COUNT = 4_096;

  /** How long a node that has lost its image asks for a current one before it recovers its own. */
  private static final long IMAGE_RECOVERY_DELAY_MILLIS = 10_000;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final ControlOptions options;
  private final ImageStore imageStore;
  private final MetadataClient metadataClient;
  private final PeerLocator peerLocator;
  private final RecordFile<MemberIdentity> identityFile;
  private final Set<NodeAddress> joinAddresses;
  private final boolean hasBeenMember;
  private final boolean isStoreUsed;
  private final Set<NodeAddress> applicantAddresses = new LinkedHashSet<>();
  private final Set<NodeAddress> calledAddresses = new HashSet<>();
  private final Promise<Unit> joined = new Promise<>();
  private @Nullable MemberIdentity identity;
  private Promise<Unit> identityWrite = Promise.done();
  private boolean installingImage;
  private long joinIntervalMillis = MIN_JOIN_INTERVAL_MILLIS;
  private int joinAttemptCount;
  private long nextRefusalLogMillis = Long.MIN_VALUE;

  /**
   * Reads the identity file. Blocks on the disk.
   *
   * @throws InvalidStoreException if it is corrupt, or has been lost
   */
  public Membership(
      NodeRuntime runtime,
      ControlOptions options,
      ImageStore imageStore,
      MetadataClient metadataClient) {
    this.runtime = runtime;
    this.options = options;
    this.imageStore = imageStore;
    this.metadataClient = metadataClient;
    loop = runtime.getEventLoop(0);
    peerLocator = new PeerLocator(runtime, imageStore);
    identityFile = new RecordFile<>(runtime, "control/identity", MemberIdentity.class);
    identity = identityFile.readValue();
    isStoreUsed =
        !options.isGateway()
            && (imageStore.findImage() != null || ReplicationNode.isStoreUsed(runtime.getDisk()));
    if (identity == null && isStoreUsed) {
      throw new InvalidStoreException("file %s is missing".formatted(identityFile.name()));
    }
    joinAddresses = new LinkedHashSet<>(options.joinAddresses());
    List<NodeAddress> peerAddresses = imageStore.readPeerAddresses();
    joinAddresses.addAll(peerAddresses);
    hasBeenMember = !peerAddresses.isEmpty();
  }

  /**
   * Completes when the node has an image. That of a node that was removed does not name it.
   *
   * @param metadataReader reads the store's replica of the metadata group, if the cached image is
   *     lost. Its {@link InvalidStoreException} fails the result
   */
  public Promise<Unit> joinCluster(Supplier<@Nullable CommittedState> metadataReader) {
    int maxVersion = runtime.getClusterVersion().getMaxSupported();
    if (identity == null) {
      writeIdentity(new MemberIdentity(loop.getRandom().nextLong(), null, maxVersion));
    } else if (identity.maxAnnouncedVersion() < maxVersion) {
      writeIdentity(new MemberIdentity(identity.storeId(), identity.founder(), maxVersion));
    }
    loop.getMessenger()
        .serve(
            MembershipRequest.SERVICE,
            (sourceNodeId, request) ->
                identityWrite.then(_ -> handleRequest(sourceNodeId, request)));
    if (isMember()) {
      return identityWrite;
    }
    if (isStoreUsed) {
      LOGGER.warn("The cluster image is lost; waiting for admission through {}", joinAddresses);
      identityWrite.onValue(
          _ -> loop.schedule(IMAGE_RECOVERY_DELAY_MILLIS, () -> recoverImage(metadataReader)));
    } else if (isGateway()) {
      LOGGER.info("Waiting for admission through {}", joinAddresses);
    } else {
      LOGGER.info("Waiting for 'kindb init' or for admission through {}", joinAddresses);
    }
    identityWrite.onValue(_ -> requestAdmission());
    return joined;
  }

  /** Makes a member use its join addresses whenever {@code isConnected} is false. */
  public void startPeerSearch(BooleanSupplier isConnected) {
    peerLocator.start(getDescriptor(), joinAddresses, isConnected);
  }

  /** Completes when a gateway has lost its cluster, and found another one at a join address. */
  public Promise<Unit> getClusterReplacement() {
    return peerLocator.getClusterReplacement();
  }

  public NodeDescriptor getDescriptor() {
    return new NodeDescriptor(
        requireNonNull(identity).storeId(),
        runtime.getNetwork().getLocalAddress(),
        options.zone(),
        runtime.getEventLoops().size(),
        runtime.getClusterVersion().getMaxSupported(),
        /* memoryBudgetBytes= */ 0,
        options.isGateway());
  }

  /** Returns the highest cluster version whose support this store may ever have announced. */
  public int getMaxAnnouncedVersion() {
    return requireNonNull(identity).maxAnnouncedVersion();
  }

  /** A gateway never takes part in the forming of a cluster. */
  boolean isGateway() {
    return options.isGateway();
  }

  boolean isMember() {
    return installingImage || imageStore.findImage() != null;
  }

  /** Makes {@code image} the node's first, unless it has one. Completes when that is durable. */
  Promise<Unit> installImage(ClusterImage image) {
    if (!isMember()) {
      installingImage = true;
      imageStore.installFirstImage(image).onValue(joined::complete);
    }
    return joined;
  }

  /**
   * Like a cached image, that of the local replica may lag. Nodes without one join through this.
   */
  private void recoverImage(Supplier<@Nullable CommittedState> metadataReader) {
    if (isMember()) {
      return;
    }
    try {
      CommittedState replica = metadataReader.get();
      ClusterImage image =
          replica == null
              ? null
              : MetadataStateMachine.recoverImage(runtime.getClusterVersion(), replica);
      if (image != null) {
        LOGGER.warn(
            "Recovered revision={} of the cluster image from the metadata replica",
            image.revision());
        installImage(image);
      }
    } catch (InvalidStoreException exception) {
      joined.fail(exception);
    }
  }

  /**
   * Asks one address at a time, and less often as time passes: all new nodes ask the same few, and
   * each admission is a whole image. Also asks the founder, which may be in no join list.
   */
  private void requestAdmission() {
    if (isMember()) {
      return;
    }
    loop.schedule(joinIntervalMillis, this::requestAdmission);
    var addresses = new ArrayList<>(joinAddresses);
    NodeAddress founder = requireNonNull(identity).founder();
    if (founder != null) {
      addresses.add(founder);
    }
    addresses.addAll(listReturnedPeers());
    addresses.removeAll(calledAddresses);
    if (addresses.isEmpty()) {
      return;
    }
    joinIntervalMillis = Math.min(MAX_JOIN_INTERVAL_MILLIS, joinIntervalMillis * 9 / 8);
    long position = identity.storeId() % addresses.size() + joinAttemptCount++;
    NodeAddress address = addresses.get(Math.floorMod(position, addresses.size()));
    calledAddresses.add(address);
    sendJoin(address);
  }

  /**
   * Returns the callers at unknown addresses, if this node has discarded a store: they may be the
   * discarded stores of its cluster. A new node joins only the cluster that its operator names.
   */
  private List<NodeAddress> listReturnedPeers() {
    return hasBeenMember
        ? applicantAddresses.stream().filter(address -> !joinAddresses.contains(address)).toList()
        : List.of();
  }

  private void sendJoin(NodeAddress address) {
    (isGateway()
            ? sendGatewayJoin(address)
            : callAddress(address, new MembershipRequest.Join(getDescriptor())))
        .onComplete(
            (response, failure) -> {
              calledAddresses.remove(address);
              if (response instanceof MembershipResponse.Admitted(ClusterImage image)) {
                installImage(image);
              } else if (isGateway()) {
                logRefusal(address, response, failure);
              }
            });
  }

  /** The answer to a probe has the cluster's version, in which a gateway may be unknown. */
  private Promise<MembershipResponse> sendGatewayJoin(NodeAddress address) {
    return callAddress(address, new MembershipRequest.Probe())
        .then(
            response ->
                response instanceof MembershipResponse.InCluster && areGatewaysActive()
                    ? callAddress(address, new MembershipRequest.Join(getDescriptor()))
                    : Promise.of(response));
  }

  private Promise<MembershipResponse> callAddress(NodeAddress address, MembershipRequest request) {
    return loop.getMessenger()
        .callAddress(MembershipRequest.SERVICE, address, request, JOIN_TIMEOUT_MILLIS);
  }

  private boolean areGatewaysActive() {
    return runtime.getClusterVersion().isActive(ClusterFeature.GATEWAYS);
  }

  private void logRefusal(
      NodeAddress address,
      @Nullable MembershipResponse response,
      @Nullable RuntimeException failure) {
    if (isMember() || loop.getMonotonicMillis() < nextRefusalLogMillis) {
      return;
    }
    nextRefusalLogMillis = loop.getMonotonicMillis() + REFUSAL_LOG_INTERVAL_MILLIS;
    String reason =
        switch (response) {
          case null -> String.valueOf(requireNonNull(failure).getMessage());
          case MembershipResponse.Waiting _ -> "that node belongs to no cluster; see 'kindb init'";
          default ->
              areGatewaysActive()
                  ? "the metadata group has no leader, or that leader cannot reach this gateway at "
                      + runtime.getNetwork().getLocalAddress()
                  : "gateways need release 0.6.0 or later on every node";
        };
    LOGGER.warn("Not admitted through {}: {}", address, reason);
  }

  private Promise<MembershipResponse> handleRequest(int sourceNodeId, MembershipRequest request) {
    if (request instanceof MembershipRequest.ForwardProbe(NodeAddress address)) {
      return ApplicantProbe.sendProbe(loop.getMessenger(), address);
    }
    ClusterImage image = imageStore.findImage();
    if (request instanceof MembershipRequest.GetImage && image != null) {
      return Promise.of(new MembershipResponse.Admitted(image));
    }
    if (isMember()) {
      return request instanceof MembershipRequest.Join(NodeDescriptor node) && image != null
          ? admitNode(sourceNodeId, node)
          : Promise.of(new MembershipResponse.InCluster());
    }
    if (isGateway()) {
      return request instanceof MembershipRequest.Probe && areGatewaysActive()
          ? Promise.of(new MembershipResponse.Waiting(getDescriptor(), List.of(), null))
          : Promise.failed(
              new UnreachableException("the node is a gateway that has not joined a cluster"));
    }
    if (isStoreUsed && request instanceof MembershipRequest.Reserve) {
      return Promise.of(new MembershipResponse.InCluster());
    }
    MemberIdentity current = requireNonNull(identity);
    if (request instanceof MembershipRequest.Join(NodeDescriptor node)
        && applicantAddresses.size() < MAX_KNOWN_ADDRESS_COUNT) {
      applicantAddresses.add(node.address());
    } else if (request instanceof MembershipRequest.Reserve(NodeAddress founder)
        && current.founder() == null) {
      writeIdentity(new MemberIdentity(current.storeId(), founder, current.maxAnnouncedVersion()));
      joinIntervalMillis = MIN_JOIN_INTERVAL_MILLIS;
    }
    List<NodeAddress> knownAddresses =
        request instanceof MembershipRequest.Probe
            ? Stream.concat(joinAddresses.stream(), applicantAddresses.stream()).distinct().toList()
            : listReturnedPeers();
    var response =
        new MembershipResponse.Waiting(
            getDescriptor(), knownAddresses, requireNonNull(identity).founder());
    return identityWrite.map(_ -> response);
  }

  /** A founder is admitted from the local image, because the metadata group needs it to start. */
  private Promise<MembershipResponse> admitNode(int sourceNodeId, NodeDescriptor node) {
    ClusterImage image = imageStore.getImage();
    Member member = image.topology().findMemberByStoreId(node.storeId());
    if (member != null) {
      peerLocator.handleJoin(sourceNodeId, member, node);
      return Promise.of(new MembershipResponse.Admitted(image));
    }
    return metadataClient
        .sendOnce(new MetadataRequest.AdmitNode(node))
        .map(
            response ->
                response.orElse(null)
                        instanceof
                        MetadataResponse.Update(ImageUpdate.Snapshot(ClusterImage admittedImage))
                    ? new MembershipResponse.Admitted(admittedImage)
                    : new MembershipResponse.InCluster());
  }

  private void writeIdentity(MemberIdentity newIdentity) {
    identity = newIdentity;
    identityWrite = loop.executeBlocking(() -> identityFile.writeValue(newIdentity));
  }
}
