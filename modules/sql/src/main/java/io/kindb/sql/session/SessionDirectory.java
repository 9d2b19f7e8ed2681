package io.kindb.sql.session;

import static io.kindb.runtime.ProcessIds.SESSION_NUMBER_COUNT;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.ProcessIds;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import io.kindb.sql.activity.SessionStatus;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sessions of one event loop by process id, and the way to signal any session of the cluster.
 *
 * <p>A process id names its node as {@link ProcessIds} defines. Its session number is a shard of
 * the session's loop, so a signal goes straight to that loop. The numbers are used in rotation. A
 * node without a prefix of its own has sessions that can be signaled only through it.
 */
public final class SessionDirectory {

  private static final long SIGNAL_TIMEOUT_MILLIS = 2_000;
  private static final Blockers NO_BLOCKERS = new Blockers(List.of());
  private static final Service<Signal, Receipt> SERVICE =
      new Service<>(70, RecordCodec.create(Signal.class), RecordCodec.create(Receipt.class));
  private static final Service<BlockerQuery, Blockers> BLOCKER_SERVICE =
      new Service<>(77, RecordCodec.create(BlockerQuery.class), RecordCodec.create(Blockers.class));

  /** {@code requiredKey} is null if the sender is an authenticated session. */
  record Signal(
      int processId, boolean terminates, @Nullable CancelKey requiredKey, int senderRoleId) {}

  record Receipt(boolean found, boolean permitted) {
    boolean checkDelivered() {
      if (found && !permitted) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to signal another role's session");
      }
      return found;
    }
  }

  record BlockerQuery(int processId) {}

  record Blockers(List<Integer> processIds) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Supplier<Collection<Integer>> nodeIdLister;
  private final Map<Integer, ClientSession> sessionsByProcessId = new LinkedHashMap<>();
  private int lastSessionNumber;

  /** Registers a handler on {@code loop}. */
  public SessionDirectory(
      NodeRuntime runtime, EventLoop loop, Supplier<Collection<Integer>> nodeIdLister) {
    this.runtime = runtime;
    this.nodeIdLister = nodeIdLister;
    this.loop = loop;
    lastSessionNumber = loop.getIndex();
    loop.getMessenger().serve(SERVICE, (_, signal) -> deliverSignal(signal));
    loop.getMessenger().serve(BLOCKER_SERVICE, (_, query) -> listBlockers(query.processId));
  }

  /** Adds the session that {@code factory} creates for an unused process id. */
  ClientSession addSession(IntFunction<ClientSession> factory) {
    int processId = findUnusedProcessId();
    ClientSession session = factory.apply(processId);
    sessionsByProcessId.put(processId, session);
    return session;
  }

  void removeSession(int processId, ClientSession session) {
    sessionsByProcessId.remove(processId, session);
  }

  /** Yields the sessions of this loop. */
  public Promise<List<SessionStatus>> describeSessions(boolean includesLocks) {
    int nodeId = runtime.getNetwork().getLocalNodeId();
    return Promise.all(
        sessionsByProcessId.values().stream()
            .map(session -> session.describeSession(nodeId, includesLocks))
            .toList());
  }

  /** Yields false if there is no such session. Fails if its node is unreachable. */
  Promise<Boolean> sendSignal(Signal signal) {
    return signal.processId <= 0
        ? Promise.of(false)
        : callSession(SERVICE, signal.processId, signal).map(Receipt::checkDelivered);
  }

  /** Yields no blocker for a session that does not exist or whose node is unreachable. */
  Promise<Blockers> fetchBlockers(int processId) {
    return processId <= 0
        ? Promise.of(NO_BLOCKERS)
        : callSession(BLOCKER_SERVICE, processId, new BlockerQuery(processId))
            .recover(_ -> Promise.of(NO_BLOCKERS));
  }

  private <Q, R> Promise<R> callSession(Service<Q, R> service, int processId, Q request) {
    // The local node has no session with the prefix of a node that has left.
    int localNodeId = runtime.getNetwork().getLocalNodeId();
    int nodeId =
        ProcessIds.belongsToNode(processId, localNodeId)
            ? localNodeId
            : nodeIdLister.get().stream()
                .filter(id -> ProcessIds.belongsToNode(processId, id))
                .findFirst()
                .orElse(localNodeId);
    return loop.getMessenger()
        .call(service, nodeId, processId % SESSION_NUMBER_COUNT, request, SIGNAL_TIMEOUT_MILLIS);
  }

  private Promise<Blockers> listBlockers(int processId) {
    ClientSession session = sessionsByProcessId.get(processId);
    return session == null ? Promise.of(NO_BLOCKERS) : session.listBlockers().map(Blockers::new);
  }

  private Promise<Receipt> deliverSignal(Signal signal) {
    ClientSession session = sessionsByProcessId.get(signal.processId);
    if (session == null
        || (signal.requiredKey != null && !session.hasCancelKey(signal.requiredKey))) {
      return Promise.of(new Receipt(false, false));
    }
    return session
        .acceptsSignalFrom(signal.senderRoleId)
        .map(permitted -> applySignal(signal, session, permitted));
  }

  private Receipt applySignal(Signal signal, ClientSession session, boolean permitted) {
    boolean found = session.equals(sessionsByProcessId.get(signal.processId));
    if (!found || !permitted) {
      return new Receipt(found, permitted);
    }
    if (signal.terminates) {
      session.terminate();
    } else {
      session.cancel();
    }
    return new Receipt(true, true);
  }

  private int findUnusedProcessId() {
    int nodeId = runtime.getNetwork().getLocalNodeId();

    int loopCount = runtime.getEventLoops().size();
    for (int attempt = 0; attempt < SESSION_NUMBER_COUNT / loopCount; attempt++) {
      lastSessionNumber += loopCount;
      if (lastSessionNumber >= SESSION_NUMBER_COUNT) {
        lastSessionNumber = loop.getIndex() + loopCount;
      }
      int processId = ProcessIds.createProcessId(nodeId, lastSessionNumber);
      if (!sessionsByProcessId.containsKey(processId)) {
        return processId;
      }
    }
    throw new SqlException(SqlState.TOO_MANY_CONNECTIONS, "sorry, too many clients already");
  }
}
