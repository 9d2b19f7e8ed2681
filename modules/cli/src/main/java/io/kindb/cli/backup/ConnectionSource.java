package io.kindb.cli.backup;

import java.sql.Connection;
import java.sql.SQLException;

/** Opens connections to one database, in autocommit mode. */
public interface ConnectionSource {
  Connection openConnection() throws SQLException;
}
