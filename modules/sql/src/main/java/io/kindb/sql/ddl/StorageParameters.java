package io.kindb.sql.ddl;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Option;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.List;
import java.util.regex.Pattern;

/** Checks {@code WITH (...)} lists. PostgreSQL's parameters are storage hints with no effect. */
final class StorageParameters {
  private static final Pattern TABLE_HINTS =
      Pattern.compile(
          "fillfactor|parallel_workers|toast_tuple_target|(toast\\.)?((log_)?auto)?vacuum_\\w+");
  private static final Pattern INDEX_HINTS = Pattern.compile("fillfactor|deduplicate_items");

  private StorageParameters() {}

  static void checkTableParameters(List<Option> parameters) {
    parameters.forEach(parameter -> checkHint(parameter, TABLE_HINTS));
  }

  /** Checks an index's parameters, and returns whether they include {@code local = true}. */
  static boolean isLocalIndex(List<Option> parameters) {
    boolean local = false;
    for (Option parameter : parameters) {
      if (parameter.name().equals("local")) {
        local = parameter.values().isEmpty() || parseBoolean(parameter.values().getFirst());
      } else {
        checkHint(parameter, INDEX_HINTS);
      }
    }
    return local;
  }

  private static boolean parseBoolean(String text) {
    return (Boolean) TypeCodec.of(SqlType.BOOLEAN).parseText(text, ZoneOffset.UTC);
  }

  private static void checkHint(Option parameter, Pattern hints) {
    if (!hints.matcher(parameter.name()).matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized parameter \"%s\"".formatted(parameter.name()));
    }
  }
}
