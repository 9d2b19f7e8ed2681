package io.kindb.backup.upload;

import io.kindb.backup.archive.BackupException;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.protocol.Ownership;
import io.kindb.control.metadata.MetadataLeadership;
import io.kindb.kvclient.Gateway;
import io.kindb.runtime.OperationalFailure;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Collections;
import java.util.List;

/**
 * Decides whether a coordinator's cluster owns its backup, and tells the members. Owned by loop 0.
 *
 * <p>Invariant: a node becomes {@link Ownership#OWNER} only from a member that is, from an
 * operator, or if no member that answers may be a copy. Each store of a clone is a copy, so a clone
 * never does. A cluster whose nodes are moved one at a time stays the owner.
 */
final class OwnershipExchange {
  private static final long INTERVAL_MILLIS = 5_000;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  private final Gateway gateway;
  private final MetadataLeadership leadership;
  private final OwnershipFile file;
  private Promise<?> lastGrant = Promise.done();

  /** The members to which the last periodic exchange went. */
  private List<Integer> informedNodeIds = List.of();

  OwnershipExchange(Gateway gateway, MetadataLeadership leadership, OwnershipFile file) {
    this.gateway = gateway;
    this.leadership = leadership;
    this.file = file;
  }

  static BackupException createRefusal(String url) {
    return new BackupException(
        "every node has started from a copy of its disk or at a new address, so this cluster needs another URL. If it has replaced the original, run 'kindb backup start --force --to %s'",
        url);
  }

  /** Yields whether this cluster may write to the destination in its replicated state. */
  Promise<Boolean> confirmOwnership() {
    return lastGrant.then(
        _ ->
            file.getOwnership() == Ownership.OWNER
                ? Promise.of(true)
                : exchangeOwnership().map(ownership -> ownership != Ownership.COPY));
  }

  /** Makes this cluster the owner once {@code replication} of its destination has succeeded. */
  <T> Promise<T> grantOwnership(Promise<T> replication) {
    Promise<T> grant =
        replication.then(
            result ->
                file.raiseOwnership(gateway.loop(), Ownership.OWNER)
                    .then(_ -> exchangeOwnership())
                    .map(_ -> result));
    lastGrant = grant;
    return grant;
  }

  /** Runs one exchange after an interval, or as soon as the members change. */
  Promise<Unit> informMembers() {
    return leadership
        .waitUntil(() -> !listMemberIds().equals(informedNodeIds), INTERVAL_MILLIS)
        .then(
            _ -> {
              informedNodeIds = listMemberIds();
              return exchangeOwnership();
            })
        .map(_ -> Unit.VALUE);
  }

  /** Yields this node's ownership after it has merged those of the members. */
  private Promise<Ownership> exchangeOwnership() {
    Ownership local = file.getOwnership();
    return Parallel.map(listMemberIds(), nodeId -> callMember(nodeId, local))
        .then(
            answers -> {
              Ownership merged = Collections.max(answers);
              return file.raiseOwnership(
                  gateway.loop(), merged == Ownership.UNKNOWN ? Ownership.OWNER : merged);
            });
  }

  /** A member that does not answer counts as {@code local}. */
  private Promise<Ownership> callMember(int nodeId, Ownership local) {
    return gateway
        .loop()
        .getMessenger()
        .call(
            BackupRequest.SERVICE,
            nodeId,
            0,
            new BackupRequest.MergeOwnership(local),
            CALL_TIMEOUT_MILLIS)
        .handle(
            response ->
                Promise.of(
                    response instanceof BackupResponse.MergedOwnership(Ownership ownership)
                        ? ownership
                        : local),
            failure ->
                failure instanceof OperationalFailure
                    ? Promise.of(local)
                    : Promise.failed(failure));
  }

  private List<Integer> listMemberIds() {
    return List.copyOf(leadership.getState().image().topology().members().keySet());
  }
}
