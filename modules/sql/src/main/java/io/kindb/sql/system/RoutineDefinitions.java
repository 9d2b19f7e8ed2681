package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ddl.RoutineTypes;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats the definitions of functions and triggers. */
final class RoutineDefinitions {
  private RoutineDefinitions() {}

  static String formatFunction(Catalog catalog, Routine routine) {
    var text =
        new StringBuilder(
            "CREATE OR REPLACE FUNCTION %s(%s)\n RETURNS %s\n LANGUAGE %s\n"
                .formatted(
                    formatName(routine.namespace(), routine.name()),
                    formatArguments(catalog, routine, true),
                    formatResult(catalog, routine),
                    routine.isSql() ? "sql" : "plpgsql"));
    String options =
        (routine.isVolatile() ? "" : " " + routine.volatility())
            + (routine.isStrict() ? " STRICT" : "")
            + (routine.isSecurityDefiner() ? " SECURITY DEFINER" : "");
    text.append(options.isEmpty() ? "" : options + "\n");
    for (int index = 0; index < routine.settings().size(); index += 2) {
      String name = routine.settings().get(index);
      String value = routine.settings().get(index + 1);
      text.append(
          " SET %s TO %s\n"
              .formatted(
                  name,
                  name.equals("search_path")
                      ? value.replaceAll("^\"\"$", "''")
                      : quoteLiteral(value)));
    }
    String delimiter = "$function";
    while (routine.body().contains(delimiter)) {
      delimiter += "x";
    }
    return text.append("AS %1$s$%2$s%1$s$\n".formatted(delimiter, routine.body())).toString();
  }

  static String formatArguments(Catalog catalog, Routine routine, boolean includesDefaults) {
    return routine.parameters().stream()
        .filter(parameter -> parameter.mode() != Routine.Mode.TABLE)
        .map(
            parameter ->
                (parameter.mode() == Routine.Mode.IN ? "" : parameter.mode() + " ")
                    + formatParameter(catalog, parameter)
                    + (includesDefaults && parameter.defaultExpression() != null
                        ? " DEFAULT " + parameter.defaultExpression()
                        : ""))
        .collect(Collectors.joining(", "));
  }

  static String formatResult(Catalog catalog, Routine routine) {
    if (routine.parameters().stream()
        .anyMatch(parameter -> parameter.mode() == Routine.Mode.TABLE)) {
      return routine.listOutputs().stream()
          .map(parameter -> formatParameter(catalog, parameter))
          .collect(Collectors.joining(", ", "TABLE(", ")"));
    }
    String type =
        !routine.returnTableName().isEmpty()
            ? (routine.getReturnNamespace().isPublic()
                ? Identifiers.quoteIdentifier(routine.returnTableName())
                : formatName(routine.getReturnNamespace(), routine.returnTableName()))
            : routine.returnTypeOid() == Routine.TRIGGER_TYPE_OID
                ? "trigger"
                : formatType(catalog, routine.returnTypeOid());
    return routine.returnsSet() ? "SETOF " + type : type;
  }

  private static String formatParameter(Catalog catalog, Routine.Parameter parameter) {
    return (parameter.name().isEmpty() ? "" : Identifiers.quoteIdentifier(parameter.name()) + " ")
        + formatType(catalog, parameter.typeOid());
  }

  private static String formatType(Catalog catalog, int typeOid) {
    return RoutineTypes.getType(typeOid, () -> catalog).getSqlName();
  }

  static String formatTrigger(EvaluationContext context, Table table, Trigger trigger) {
    String columnNames =
        trigger.columnIds().stream()
            .map(id -> Identifiers.quoteIdentifier(table.columns().get(id).name()))
            .collect(Collectors.joining(", "));
    String deferral =
        switch (trigger.timing()) {
          case BEFORE, AFTER -> "";
          case NOT_DEFERRABLE -> "NOT DEFERRABLE INITIALLY IMMEDIATE ";
          case INITIALLY_IMMEDIATE, INITIALLY_DEFERRED ->
              "DEFERRABLE " + trigger.timing().name().replace('_', ' ') + " ";
        };
    return "CREATE %sTRIGGER %s %s %s ON %s %s%sFOR EACH %s %s%s"
        .formatted(
            deferral.isEmpty() ? "" : "CONSTRAINT ",
            Identifiers.quoteIdentifier(trigger.name()),
            trigger.isBefore() ? "BEFORE" : "AFTER",
            trigger.events().stream()
                .map(
                    event ->
                        event == Trigger.Event.UPDATE && !columnNames.isEmpty()
                            ? "UPDATE OF " + columnNames
                            : event.name())
                .collect(Collectors.joining(" OR ")),
            formatName(table.namespace(), table.name()),
            deferral,
            formatReferencing(trigger),
            trigger.isForStatement() ? "STATEMENT" : "ROW",
            trigger.condition() == null ? "" : "WHEN (" + trigger.condition() + ") ",
            formatAction(context, trigger));
  }

  private static String formatReferencing(Trigger trigger) {
    return trigger.hasTransitionTables()
        ? "REFERENCING "
            + formatTransitionTable("OLD", trigger.oldTableName())
            + formatTransitionTable("NEW", trigger.newTableName())
        : "";
  }

  private static String formatTransitionTable(String version, @Nullable String name) {
    return name == null
        ? ""
        : "%s TABLE AS %s ".formatted(version, Identifiers.quoteIdentifier(name));
  }

  private static String formatAction(EvaluationContext context, Trigger trigger) {
    Routine routine = Routine.getRoutine(context.getCatalog(), trigger.routineId());
    boolean isFirstOnPath =
        context.getNameScope().listExistingSchemas(context.getCatalog()).stream()
            .limit(1)
            .anyMatch(routine.namespace().schemaName()::equals);
    return trigger.arguments().stream()
        .map(RoutineDefinitions::quoteLiteral)
        .collect(
            Collectors.joining(
                ", ",
                "EXECUTE FUNCTION "
                    + (isFirstOnPath
                        ? Identifiers.quoteIdentifier(routine.name())
                        : formatName(routine.namespace(), routine.name()))
                    + "(",
                ")"));
  }

  static String formatName(NamespaceKey namespace, String name) {
    return Identifiers.quoteIdentifier(namespace.schemaName())
        + "."
        + Identifiers.quoteIdentifier(name);
  }

  private static String quoteLiteral(String text) {
    return SqlFormatter.formatExpression(
        new Expression.Literal(Expression.Literal.Kind.STRING, text), UnaryOperator.identity());
  }
}
