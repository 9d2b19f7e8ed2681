package io.kindb.sql.session;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a prepared statement. {@code columns} is null if the statement returns no rows. */
public record StatementDescription(
    List<SqlType> parameterTypes, @Nullable List<ResultColumn> columns) {
  public List<Integer> parameterTypeOids() {
    return parameterTypes.stream().map(SqlType::getOid).toList();
  }
}
