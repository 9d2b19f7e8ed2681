package io.kindb.sql.role;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link DatabaseLock} lets one session do under one catalog version. A session whose token
 * is stale can change nothing, even after the lock is gone.
 *
 * @param token that of the session, or empty if it has none or is no superuser's
 */
public record DatabaseAccess(@Nullable DatabaseLock lock, String token) {
  public static DatabaseAccess create(
      Catalog catalog, int databaseId, int roleId, @Nullable String token) {
    return new DatabaseAccess(
        DatabaseLock.findLock(catalog, databaseId).orElse(null),
        token != null && new Privileges(catalog, roleId).hasPrivilege(Role.Privilege.SUPERUSER)
            ? token
            : "");
  }

  public void checkSchemaChange() {
    if (!isUnrestricted()) {
      throw createError();
    }
  }

  public void checkWrite() {
    if (!isUnrestricted() && !token.equals(DatabaseLock.CONTROL_TOKEN)) {
      throw createError();
    }
  }

  /** {@code tables} are all that a statement names. */
  public void checkTables(List<TableSchema> tables, boolean isWrite) {
    if (lock == null || isUnrestricted()) {
      return;
    }
    for (TableSchema table : tables) {
      if (!table.getTable().namespace().schemaName().equals(DatabaseLock.CONTROL_SCHEMA)) {
        if (isWrite || !lock.allowsReads()) {
          throw createError();
        }
      } else if (token.isEmpty()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "permission denied for schema "
                + DatabaseLock.CONTROL_SCHEMA
                + ", which belongs to an unfinished import");
      } else if (!token.equals(DatabaseLock.CONTROL_TOKEN)) {
        throw createError();
      }
    }
  }

  private boolean isUnrestricted() {
    return lock == null ? token.isEmpty() : token.equals(lock.token());
  }

  private SqlException createError() {
    return lock != null && token.isEmpty()
        ? lock.createAccessError()
        : DatabaseLock.createStaleTokenError();
  }
}
