package io.kindb.sql.routine;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.type.SqlType;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Carries out RAISE and GET DIAGNOSTICS, and knows the errors that are being handled. */
final class Reports {
  private static final Map<String, SqlException.Field> FIELDS_BY_ITEM =
      Map.of(
          "pg_exception_detail",
          SqlException.Field.DETAIL,
          "pg_exception_hint",
          SqlException.Field.HINT,
          "pg_exception_context",
          SqlException.Field.CONTEXT,
          "table_name",
          SqlException.Field.TABLE,
          "column_name",
          SqlException.Field.COLUMN,
          "constraint_name",
          SqlException.Field.CONSTRAINT,
          "schema_name",
          SqlException.Field.SCHEMA);

  private static final Pattern MARKER = Pattern.compile("%%?");

  /** The errors of the running handlers, innermost first. */
  final ArrayDeque<SqlException> handledErrors = new ArrayDeque<>(0);

  /** The number of rows that the last statement has processed. */
  long rowCount;

  private final Evaluator evaluator;

  Reports(Evaluator evaluator) {
    this.evaluator = evaluator;
  }

  Promise<Unit> raiseReport(Procedure.Raise raise, VariableScope scope) {
    if (raise.condition() == null && raise.format() == null && raise.options().isEmpty()) {
      throw getHandledError("RAISE without parameters");
    }
    return evaluator
        .evaluateAll(raise.arguments(), scope)
        .then(
            arguments ->
                evaluator
                    .evaluateAll(List.copyOf(raise.options().values()), scope)
                    .then(
                        options -> {
                          SqlException report = createReport(raise, arguments, options);
                          return switch (raise.level()) {
                            case "exception" -> throw report;
                            case "info", "notice", "warning" ->
                                evaluator.host.sendNotice(raise.level().equals("warning"), report);
                            // The levels of the server's log are not sent to clients.
                            default -> Promise.done();
                          };
                        }));
  }

  private SqlException createReport(
      Procedure.Raise raise, List<Evaluator.Value> arguments, List<Evaluator.Value> optionValues) {
    var options = new HashMap<String, String>();
    for (String name : raise.options().keySet()) {
      Evaluator.Value value = optionValues.get(options.size());
      if (value.value() == null) {
        throw new SqlException(
            SqlState.NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
      }
      options.put(name, formatValue(value));
    }
    String condition =
        options.containsKey("errcode") ? options.remove("errcode") : raise.condition();
    SqlState defaultState =
        switch (raise.level()) {
          case "exception" -> SqlState.RAISE_EXCEPTION;
          case "warning" -> SqlState.WARNING;
          default -> SqlState.SUCCESSFUL_COMPLETION;
        };
    String code =
        condition == null ? defaultState.getCode() : RaisedException.resolveCode(condition);
    String message = options.remove("message");
    if (raise.format() != null) {
      var remaining = new ArrayDeque<>(arguments);
      message =
          MARKER
              .matcher(raise.format())
              .replaceAll(
                  marker ->
                      marker.group().length() == 2
                          ? "%"
                          : Matcher.quoteReplacement(formatValue(remaining.remove())));
    }
    var report =
        new RaisedException(code, message != null ? message : condition != null ? condition : code);
    options.forEach(
        (name, text) ->
            report.withField(SqlException.Field.valueOf(name.toUpperCase(Locale.ROOT)), text));
    return report;
  }

  private String formatValue(Evaluator.Value value) {
    return value.value() == null
        ? "<NULL>"
        : evaluator.converter.formatValue(value.value(), value.type());
  }

  Evaluator.Value getDiagnostic(Procedure.Diagnostic diagnostic) {
    String item = diagnostic.item();
    if (!diagnostic.isStacked() && item.equals("row_count")) {
      return new Evaluator.Value(SqlType.BIGINT, rowCount);
    }
    if (!diagnostic.isStacked()
        || !(FIELDS_BY_ITEM.containsKey(item)
            || item.equals("returned_sqlstate")
            || item.equals("message_text"))) {
      throw SqlException.createUnsupported("the diagnostics item " + item.toUpperCase(Locale.ROOT));
    }
    SqlException error = getHandledError("GET STACKED DIAGNOSTICS");
    return new Evaluator.Value(
        SqlType.TEXT,
        switch (item) {
          case "returned_sqlstate" -> error.getCode();
          case "message_text" -> error.getMessage();
          default -> error.getFields().getOrDefault(FIELDS_BY_ITEM.get(item), "");
        });
  }

  private SqlException getHandledError(String construct) {
    if (handledErrors.isEmpty()) {
      throw new RaisedException(
          RaisedException.resolveCode("stacked_diagnostics_accessed_without_active_handler"),
          construct + " cannot be used outside an exception handler");
    }
    return handledErrors.getFirst();
  }
}
