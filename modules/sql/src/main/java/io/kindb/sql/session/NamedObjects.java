package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.Batches;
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

  private final Map<String, PreparedStatement> statements = new LinkedHashMap<>();
  private final Map<String, Portal> portals = new LinkedHashMap<>();

  private final SharedStatements sharedStatements;
  private final IdleStatements idleStatements;
  private final SessionMemory memory;

  /** Whether a Bind or an error has followed the Parse of the unnamed statement. */
  private boolean isUnnamedStatementUsed;

  NamedObjects(
      SharedStatements sharedStatements, IdleStatements idleStatements, SessionMemory memory) {
    this.sharedStatements = sharedStatements;
    this.idleStatements = idleStatements;
    this.memory = memory;
  }

  void addStatement(String name, PreparedStatement statement) {
    if (!name.isEmpty() && statements.containsKey(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"" + name + "\" already exists");
    }
    checkCount(statements.size(), MAX_STATEMENT_COUNT, "prepared statements");
    idleStatements.evictStatements();
    if (name.isEmpty()) {
      isUnnamedStatementUsed = false;
      memory.resizePart(SessionMemory.Part.UNNAMED_STATEMENT, statement.estimateBytes());
      statements.put(name, statement);
    } else {
      statements.put(name, sharedStatements.acquireStatement(name, statement, memory));
    }
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = statements.get(name);
    if (statement == null) {
      throw new SqlException(
          SqlState.INVALID_SQL_STATEMENT_NAME,
          "prepared statement \"" + name + "\" does not exist");
    }
    return statement;
  }

  void removeStatement(String name) {
    PreparedStatement statement = statements.remove(name);
    if (statement == null) {
      return;
    }
    portals.values().forEach(portal -> portal.recordClosedStatement(statement));
    if (name.isEmpty()) {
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
    PreparedStatement statement = statements.get("");
    if (statement != null
        && isUnnamedStatementUsed
        && statement.estimateBytes() > IdleStatements.MIN_EVICTED_BYTES) {
      idleStatements.addHolder(this);
    }
  }

  void removeNamedStatements() {
    statements.keySet().stream()
        .filter(name -> !name.isEmpty())
        .toList()
        .forEach(this::removeStatement);
  }

  long measurePortalBytes() {
    long byteCount = 0;
    for (Map.Entry<String, Portal> portal : portals.entrySet()) {
      byteCount += portal.getKey().length() + portal.getValue().measureRetainedBytes();
    }
    return byteCount;
  }

  void addPortal(String name, Portal portal) {
    if (!name.isEmpty() && portals.containsKey(name)) {
      throw new SqlException(SqlState.DUPLICATE_CURSOR, "cursor \"" + name + "\" already exists");
    }
    closePortal(name);
    checkCount(portals.size(), MAX_PORTAL_COUNT, "portals");
    portals.put(name, portal);
  }

  Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new SqlException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  /** Returns a portal of a query that has not started, other than {@code excluded}. */
  @Nullable Portal findUnstartedQuery(@Nullable Portal excluded) {
    for (Portal portal : portals.values()) {
      if (portal.isUnstartedQuery() && !portal.equals(excluded)) {
        return portal;
      }
    }
    return null;
  }

  void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  Promise<Unit> holdPortals(ConnectionAccount account, Interruption caller) {
    return Batches.forEachSerially(
        List.copyOf(portals.values()), portal -> portal.holdRows(account, caller));
  }

  void closePortals() {
    portals.values().forEach(Portal::close);
    portals.clear();
  }

  /** Closes the portals of the savepoint's subtransaction, or all if its number is 0. */
  void closePortalsStartedAfter(long savepointNumber) {
    portals.keySet().stream()
        .filter(name -> getPortal(name).getSavepointNumber() >= savepointNumber)
        .toList()
        .forEach(this::closePortal);
    portals.values().forEach(portal -> portal.recordRollback(savepointNumber));
  }

  static void checkCount(int count, int maxCount, String kind) {
    if (count >= maxCount) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "a session can have at most " + maxCount + " " + kind);
    }
  }
}
