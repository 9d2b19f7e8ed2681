package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Role;
import io.kindb.kvclient.advisory.AdvisoryKey;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.SessionStatus;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code pg_locks}. As in PostgreSQL, row locks are not listed: each transaction holds a
 * lock on itself, and a statement that waits for a row waits for that lock.
 */
final class LockView {
  /** Without {@code key}, it is the lock on the transaction of {@code targetProcessId}. */
  private record Lock(
      SessionStatus session, boolean isGranted, int targetProcessId, @Nullable AdvisoryKey key) {
    @Nullable Object describeKey(Function<AdvisoryKey, Object> accessor) {
      return key == null ? null : accessor.apply(key);
    }

    /** Applications derive advisory keys from the keys of rows. */
    @Nullable Object readKeyBits(EvaluationContext context, int shift) {
      return Privileges.of(context).hasPrivilege(Role.Privilege.READ_DATA)
          ? describeKey(found -> (found.value() >>> shift) & 0xFFFF_FFFFL)
          : null;
    }
  }

  static final RelationDefinition<?> DEFINITION =
      new RelationDefinition<>(Namespace.PG_CATALOG, "pg_locks", LockView::listLocks)
          .allowMonitors()
          .addColumn("locktype", TEXT, lock -> lock.key == null ? "virtualxid" : "advisory")
          .addColumn(
              "database",
              OID,
              lock -> lock.describeKey(_ -> Oids.getDatabaseOid(lock.session.database())))
          .addConstants(OID, null, "relation")
          .addConstants(INTEGER, null, "page")
          .addConstants(SMALLINT, null, "tuple")
          .addColumn(
              "virtualxid", TEXT, lock -> lock.key == null ? lock.targetProcessId + "/0" : null)
          .addConstants(OID, null, "transactionid")
          .addComputedColumn(
              "classid", OID, (lock, context) -> lock.readKeyBits(context, Integer.SIZE))
          .addComputedColumn("objid", OID, (lock, context) -> lock.readKeyBits(context, 0))
          .addColumn("objsubid", SMALLINT, lock -> lock.describeKey(key -> key.pair() ? 2 : 1))
          .addColumn("virtualtransaction", TEXT, lock -> lock.session.processId() + "/0")
          .addColumn("pid", INTEGER, lock -> lock.session.processId())
          .addColumn(
              "mode",
              TEXT,
              lock -> lock.key == null && !lock.isGranted ? "ShareLock" : "ExclusiveLock")
          .addColumn("granted", BOOLEAN, Lock::isGranted)
          .addConstants(BOOLEAN, false, "fastpath");

  private LockView() {}

  private static Promise<List<Lock>> listLocks(SystemSources sources, EvaluationContext context) {
    return sources
        .activity()
        .listSessionsWithLocks()
        .map(
            found -> {
              ActivityViews.warnOfMissingNodes("locks", found.unreachableNodeIds(), context);
              return found.sessions().stream()
                  .flatMap(session -> listSessionLocks(session).stream())
                  .toList();
            });
  }

  private static List<Lock> listSessionLocks(SessionStatus session) {
    var locks = new ArrayList<Lock>();
    if (session.transactionStartMicros() != null) {
      locks.add(new Lock(session, /* isGranted= */ true, session.processId(), /* key= */ null));
    }
    session
        .advisoryLocks()
        .forEach(
            lock ->
                locks.add(
                    new Lock(session, lock.isGranted(), /* targetProcessId= */ 0, lock.key())));
    if (locks.stream().allMatch(Lock::isGranted)) {
      session
          .blockerProcessIds()
          .forEach(
              blockerId ->
                  locks.add(new Lock(session, /* isGranted= */ false, blockerId, /* key= */ null)));
    }
    return locks;
  }
}
