package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.Batches;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements and portals. Storing under the empty name replaces the old one.
 */
final class NamedObjects {
  private static final int MAX_STATEMENT_COUNT = 10_000;
  private static final int MAX_PORTAL_COUNT = 1000;

  private final Map<String, PreparedStatement> namedStatements = new LinkedHashMap<>();

  /** Nearly always has at most one element, and each statement visits all of them anyway. */
  private final List<Portal> portals = new ArrayList<>(1);

  private final SharedStatements sharedStatements;
  private final IdleStatements idleStatements;
  private final SessionMemory memory;

  private @Nullable PreparedStatement unnamedStatement;
  private boolean isUnnamedStatementLarge;

  /** Whether a Bind or an error has followed the Parse of the unnamed statement. */
  private boolean isUnnamedStatementUsed;

  NamedObjects(
      SharedStatements sharedStatements, IdleStatements idleStatements, SessionMemory memory) {
    this.sharedStatements = sharedStatements;
    this.idleStatements = idleStatements;
    this.memory = memory;
  }

  void addStatement(String name, PreparedStatement statement) {
    if (namedStatements.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    checkCount(
        namedStatements.size() + (unnamedStatement == null ? 0 : 1),
        MAX_STATEMENT_COUNT,
        "prepared statements");
    idleStatements.evictStatements();
    if (name.isEmpty()) {
      isUnnamedStatementUsed = false;
      memory.resizePart(SessionMemory.Part.UNNAMED_STATEMENT, statement.estimateBytes());
      unnamedStatement = statement;
      isUnnamedStatementLarge = statement.estimateBytes() > IdleStatements.MIN_EVICTED_BYTES;
    } else {
      // The connections of a pool use the same names, whose one copy stays in the CPU cache.
      namedStatements.put(
          name.intern(), sharedStatements.acquireStatement(name, statement, memory));
    }
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = name.isEmpty() ? unnamedStatement : namedStatements.get(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void removeStatement(String name) {
    PreparedStatement statement = name.isEmpty() ? unnamedStatement : namedStatements.remove(name);
    if (statement == null) {
      return;
    }
    portals.forEach(portal -> portal.recordClosedStatement(statement));
    if (name.isEmpty()) {
      unnamedStatement = null;
      isUnnamedStatementLarge = false;
      idleStatements.removeHolder(this);
      memory.forcePart(SessionMemory.Part.UNNAMED_STATEMENT, 0);
    } else {
      sharedStatements.releaseStatement(name, statement, memory);
    }
  }

  /** Called for a Bind of the unnamed statement, and for an error, which may be that of a Bind. */
  void recordUnnamedStatementUse() {
    isUnnamedStatementUsed = true;
    idleStatements.removeHolder(this);
  }

  /** Called for a Sync outside a transaction block, which closes all portals. */
  void allowUnnamedStatementEviction() {
    if (isUnnamedStatementLarge && isUnnamedStatementUsed) {
      idleStatements.addHolder(this);
    }
  }

  void removeNamedStatements() {
    List.copyOf(namedStatements.keySet()).forEach(this::removeStatement);
  }

  long measurePortalBytes() {
    long byteCount = 0;
    for (int index = 0; index < portals.size(); index++) {
      byteCount += portals.get(index).measureRetainedBytes();
    }
    return byteCount;
  }

  void addPortal(Portal portal) {
    String name = portal.getName();
    if (!name.isEmpty() && findPortalIndex(name) >= 0) {
      throw SessionCursors.createDuplicateError(name);
    }
    closePortal(name);
    checkCount(portals.size(), MAX_PORTAL_COUNT, "portals");
    portals.add(portal);
  }

  Portal getPortal(String name) {
    int index = findPortalIndex(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portals.get(index);
  }

  @Nullable Portal findPortal(String name) {
    int index = findPortalIndex(name);
    return index < 0 ? null : portals.get(index);
  }

  private int findPortalIndex(String name) {
    int index = portals.size() - 1;
    while (index >= 0 && !portals.get(index).getName().equals(name)) {
      index--;
    }
    return index;
  }

  /** Returns a portal of a query that has not started, other than {@code excluded}. */
  @Nullable Portal findUnstartedQuery(@Nullable Portal excluded) {
    for (int index = 0; index < portals.size(); index++) {
      Portal portal = portals.get(index);
      if (portal.isUnstartedQuery() && !portal.equals(excluded)) {
        return portal;
      }
    }
    return null;
  }

  void closePortal(String name) {
    int index = findPortalIndex(name);
    if (index >= 0) {
      portals.remove(index).close();
    }
  }

  Promise<Unit> holdPortals(ConnectionAccount account, Interruption caller) {
    return Batches.forEachSerially(
        List.copyOf(portals), portal -> portal.holdRows(account, caller));
  }

  void closePortals() {
    portals.forEach(Portal::close);
    portals.clear();
  }

  /** Closes the portals of the savepoint's subtransaction, or all if its number is 0. */
  void closePortalsStartedAfter(long savepointNumber) {
    portals.stream()
        .filter(portal -> portal.getSavepointNumber() >= savepointNumber)
        .map(Portal::getName)
        .toList()
        .forEach(this::closePortal);
    portals.forEach(portal -> portal.recordRollback(savepointNumber));
  }

  static void checkCount(int count, int maxCount, String kind) {
    if (count >= maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + maxCount + " " + kind);
    }
  }
}
