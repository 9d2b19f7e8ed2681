package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Optional;

/**
 * Reserves a database for the sessions that present {@code token}, while they fill it without the
 * usual checks. A new token is a new catalog version, so it fences the previous holder (I13).
 *
 * @param allowsReads whether other sessions can read the tables. Bulk writes require false
 */
@Tag(10)
@Since(5)
public record DatabaseLock(int id, int databaseId, String token, boolean allowsReads)
    implements CatalogObject {
  /** The setting in which a superuser's session presents its token. */
  public static final String TOKEN_SETTING = "kindb.lock_token";

  /** The SQL schema of the holder's own tables, which no session without a token can read. */
  public static final String CONTROL_SCHEMA = "kindb_import";

  /** Gives access to {@link #CONTROL_SCHEMA} alone, whoever holds the lock. */
  public static final String CONTROL_TOKEN = "control";

  /** Starts the tokens of the locks that the nodes' imports hold. */
  public static final String IMPORT_TOKEN_PREFIX = "import/";

  public static Optional<DatabaseLock> findLock(Catalog catalog, int databaseId) {
    return catalog
        .streamObjects(DatabaseLock.class)
        .filter(lock -> lock.databaseId == databaseId)
        .findFirst();
  }

  /** Returns false while the database of {@code table} is hidden for a bulk load. */
  public static boolean isReadable(Catalog catalog, Table table) {
    return findLock(catalog, table.namespace().databaseId())
        .map(DatabaseLock::allowsReads)
        .orElse(true);
  }

  /** Returns the lock of the database of {@code table}, or throws unless it has {@code token}. */
  public static DatabaseLock requireLock(Catalog catalog, Table table, String token) {
    return findLock(catalog, table.namespace().databaseId())
        .filter(lock -> lock.token.equals(token))
        .orElseThrow(DatabaseLock::createStaleTokenError);
  }

  public static SqlException createStaleTokenError() {
    return new SqlException(
        SqlState.OBJECT_IN_USE,
        "the session's " + TOKEN_SETTING + " does not hold the database's lock");
  }

  /** Returns the error for a session that does not hold the lock. */
  public SqlException createAccessError() {
    return new SqlException(
            allowsReads
                ? SqlState.READ_ONLY_SQL_TRANSACTION
                : SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            allowsReads
                ? "the database is read-only until its import is finished"
                : "the database's tables are unavailable while they are being loaded")
        .withField(
            SqlException.Field.HINT,
            allowsReads
                ? "See 'kindb import status'."
                : "See 'kindb import status'. If a 'kindb restore' was interrupted, repeat it.");
  }

  @Override
  public String name() {
    return token;
  }
}
