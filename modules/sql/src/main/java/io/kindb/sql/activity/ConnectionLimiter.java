package io.kindb.sql.activity;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Enforces the CONNECTION LIMIT of roles over the whole cluster, for one event loop.
 *
 * <p>A login records a timestamp, and then counts those up to it on all loops. Its request raises
 * their clocks, so a login that it has missed gets a later timestamp, and counts this one.
 */
public final class ConnectionLimiter {
  private static final Service<Request, Count> SERVICE =
      new Service<>(97, RecordCodec.create(Request.class), RecordCodec.create(Count.class));

  @Since(5)
  record Request(int roleId, long timestamp) {}

  @Since(5)
  record Count(int loopCount, int connectionCount) implements LoopPoll.Answer {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Supplier<Collection<Integer>> nodeIdLister;
  private final Map<Integer, TreeSet<Long>> timestampsByRoleId = new HashMap<>();

  /** Registers a handler on {@code loop}. */
  public ConnectionLimiter(
      NodeRuntime runtime, EventLoop loop, Supplier<Collection<Integer>> nodeIdLister) {
    this.runtime = runtime;
    this.loop = loop;
    this.nodeIdLister = nodeIdLister;
    loop.getMessenger().serve(SERVICE, (_, request) -> Promise.of(countConnections(request)));
  }

  /** Yields the action that ends the reservation, or fails with 53300. */
  public Promise<Runnable> reserveConnection(Role role) {
    long timestamp = runtime.getClock().nextTimestamp();
    timestampsByRoleId.computeIfAbsent(role.id(), _ -> new TreeSet<>()).add(timestamp);
    Runnable release = () -> releaseConnection(role.id(), timestamp);
    Integer limit = role.connectionLimit();
    if (limit == null || role.hasPrivilege(Role.Privilege.SUPERUSER)) {
      return Promise.of(release);
    }
    var counts = new ArrayList<Count>();
    return new LoopPoll<>(loop, SERVICE, new Request(role.id(), timestamp))
        .queryNodes(nodeIdLister.get(), (_, count) -> counts.add(count))
        .map(
            _ -> {
              if (counts.stream().mapToInt(Count::connectionCount).sum() > limit) {
                throw new SqlException(
                    SqlState.TOO_MANY_CONNECTIONS,
                    "too many connections for role \"%s\"".formatted(role.name()));
              }
              return release;
            })
        .recover(
            failure -> {
              release.run();
              return Promise.failed(failure);
            });
  }

  private void releaseConnection(int roleId, long timestamp) {
    TreeSet<Long> timestamps = timestampsByRoleId.get(roleId);
    if (timestamps != null && timestamps.remove(timestamp) && timestamps.isEmpty()) {
      timestampsByRoleId.remove(roleId);
    }
  }

  private Count countConnections(Request request) {
    TreeSet<Long> timestamps = timestampsByRoleId.getOrDefault(request.roleId, new TreeSet<>());
    return new Count(
        runtime.getEventLoops().size(),
        timestamps.headSet(request.timestamp, /* inclusive= */ true).size());
  }
}
