package io.kindb.bench.schema;

import io.kindb.bench.jdbc.Session;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;

/** An SQL statement whose parameters all come from one row. Immutable. */
public final class RowStatement {
  private final String sql;
  private final Field[] parameters;

  RowStatement(String sql, List<Field> parameters) {
    this.sql = sql;
    this.parameters = parameters.toArray(Field[]::new);
  }

  /** Returns the session's prepared statement with the values of {@code row} bound. */
  public PreparedStatement bindRow(Session session, WorkspaceKey key, Row row) throws SQLException {
    PreparedStatement statement = session.prepareStatement(sql);
    for (int position = 1; position <= parameters.length; position++) {
      switch (parameters[position - 1]) {
        case WORKSPACE_UUID -> statement.setObject(position, key.toUuid());
        case ID -> bindId(statement, position, key, row.id());
        case PARENT_ID -> bindId(statement, position, key, row.parentId());
        case REFERENCE_ID -> bindId(statement, position, key, row.referenceId());
        case REVISION -> statement.setInt(position, row.revision());
        case BODY ->
            statement.setString(
                position, RowBodies.getBody(key.toDatabaseId(row.id()), row.revision()));
      }
    }
    return statement;
  }

  private static void bindId(PreparedStatement statement, int position, WorkspaceKey key, int id)
      throws SQLException {
    if (id == Row.NONE) {
      statement.setNull(position, Types.BIGINT);
    } else {
      statement.setLong(position, key.toDatabaseId(id));
    }
  }
}
