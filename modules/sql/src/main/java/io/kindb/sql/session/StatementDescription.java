package io.kindb.sql.session;

import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a prepared statement. {@code columns} is null if the statement returns no rows. */
public record StatementDescription(
    List<SqlType> parameterTypes, @Nullable List<ResultColumn> columns) {
  /** The thousands of parameters of an IN list usually have one type, which is stored once. */
  public StatementDescription {
    if (isUniform(parameterTypes)) {
      parameterTypes = Collections.nCopies(parameterTypes.size(), parameterTypes.getFirst());
    }
  }

  boolean hasUniformParameters() {
    return isUniform(parameterTypes);
  }

  private static boolean isUniform(List<SqlType> types) {
    return types.size() > 1 && Collections.frequency(types, types.getFirst()) == types.size();
  }

  public List<Integer> parameterTypeOids() {
    return parameterTypes.stream().map(SqlType::getOid).toList();
  }
}
