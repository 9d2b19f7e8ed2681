package io.kindb.cli.importer;

import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.SqlState;
import io.kindb.cli.client.SqlSession;
import io.kindb.sql.parser.Identifiers;
import java.sql.SQLException;

/**
 * The publication and the slot from which the source can follow KinDB. Both need a session that
 * holds the database's lock.
 */
final class ReverseSlot {
  private ReverseSlot() {}

  /** Does nothing if {@code name} is empty. The publication marks the slot as the import's. */
  static void createSlot(SqlSession target, String name) throws SQLException {
    if (name.isEmpty()) {
      return;
    }
    if (target.queryLong("SELECT count(*) FROM pg_replication_slots WHERE slot_name = ?", name)
        > 0) {
      throw new SQLException(
          "replication slot \"%s\" already exists".formatted(name),
          SqlState.DUPLICATE_OBJECT.getCode());
    }
    if (target.queryLong("SELECT count(*) FROM pg_publication WHERE pubname = ?", name) == 0) {
      target.execute(
          "CREATE PUBLICATION %s FOR ALL TABLES".formatted(Identifiers.quoteIdentifier(name)));
    }
    target.updateRows("SELECT pg_create_logical_replication_slot(?, 'pgoutput')", name);
  }

  /**
   * Drops those of an earlier finish, since the changes that were imported after it must not return
   * to the source. A publication that is older than the control schema is not the import's.
   */
  static void dropSlots(SqlSession target) throws SQLException {
    for (String name :
        target.queryStrings(
            "SELECT pubname FROM pg_publication WHERE oid > (SELECT oid FROM pg_namespace WHERE nspname = ?)",
            DatabaseLock.CONTROL_SCHEMA)) {
      if (target.queryLong(
              "SELECT count(*) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
              name)
          > 0) {
        target.updateRows("SELECT pg_drop_replication_slot(?)", name);
      }
      target.execute("DROP PUBLICATION " + Identifiers.quoteIdentifier(name));
    }
  }
}
