package io.kindb.sql.ddl;

import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Option;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/** Checks {@code WITH (...)} lists. PostgreSQL's parameters are storage hints with no effect. */
final class StorageParameters {
  private static final Pattern TABLE_HINTS =
      Pattern.compile(
          "fillfactor|parallel_workers|toast_tuple_target|(toast\\.)?((log_)?auto)?vacuum_\\w+");
  private static final Pattern INDEX_HINTS = Pattern.compile("fillfactor|deduplicate_items");
  private static final Pattern GIN_HINTS = Pattern.compile("fastupdate|gin_pending_list_limit");
  private static final Pattern FILL_FACTOR = Pattern.compile("([1-9][0-9]|100)(\\.[0-9]*)?");

  private static final List<String> DISABLED_TABLE_FEATURES = List.of("oids", "user_catalog_table");

  private StorageParameters() {}

  static void checkTableParameters(List<Option> parameters) {
    checkDistinct(parameters);
    for (Option parameter : parameters) {
      if (!DISABLED_TABLE_FEATURES.contains(parameter.name())) {
        checkHint(parameter, TABLE_HINTS);
      } else if (isEnabled(parameter)) {
        throw SqlException.createUnsupported("the table parameter " + parameter.name());
      }
    }
  }

  /**
   * Checks an index's parameters, and returns the kind that {@code local} or {@code ordered}
   * selects, or SECONDARY.
   */
  static Index.Kind parseIndexKind(List<Option> parameters) {
    checkDistinct(parameters);
    Index.Kind kind = Index.Kind.SECONDARY;
    for (Option parameter : parameters) {
      if (!List.of("local", "ordered").contains(parameter.name())) {
        checkHint(parameter, INDEX_HINTS);
      } else if (isEnabled(parameter)) {
        if (kind != Index.Kind.SECONDARY) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE, "an index cannot be both local and ordered");
        }
        kind = parameter.name().equals("local") ? Index.Kind.LOCAL : Index.Kind.ORDERED;
      }
    }
    return kind;
  }

  static void checkGinParameters(List<Option> parameters) {
    checkDistinct(parameters);
    parameters.forEach(parameter -> checkHint(parameter, GIN_HINTS));
  }

  private static boolean isEnabled(Option parameter) {
    return parameter.values().isEmpty()
        || (Boolean)
            TypeCodec.of(SqlType.BOOLEAN).parseText(parameter.values().getFirst(), ZoneOffset.UTC);
  }

  private static void checkHint(Option parameter, Pattern hints) {
    if (!hints.matcher(parameter.name()).matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "unrecognized parameter \"%s\"".formatted(parameter.name()));
    }
    String value = parameter.values().isEmpty() ? "true" : parameter.values().getFirst();
    if (parameter.name().equals("fillfactor") && !FILL_FACTOR.matcher(value).matches()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "value %s for option \"fillfactor\" is not between 10 and 100".formatted(value));
    }
  }

  private static void checkDistinct(List<Option> parameters) {
    var names = new HashSet<String>();
    for (Option parameter : parameters) {
      if (!names.add(parameter.name())) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE,
            "parameter \"%s\" specified more than once".formatted(parameter.name()));
      }
    }
  }
}
