package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.NAME_ARRAY;
import static io.kindb.sql.type.SqlType.REGTYPE;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.type.ObjectReference;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The functions that describe the session and its settings. */
final class SessionFunctions {

  /** A prime, so that it mixes all bits of a process id into a transaction's label. */
  private static final int SESSION_MODULUS = 4_093;

  private SessionFunctions() {}

  static void register(FunctionRegistry registry) {
    for (String name : List.of("current_user", "current_role", "user")) {
      registry.addStable(
          Signature.of(name, NAME),
          arguments ->
              Objects.requireNonNullElse(
                  arguments.getContext().findDefinerName(), arguments.getContext().getUserName()));
    }
    registry.addStable(
        Signature.of("session_user", NAME), arguments -> arguments.getContext().getUserName());
    for (String name : List.of("current_database", "current_catalog")) {
      registry.addStable(
          Signature.of(name, NAME), arguments -> arguments.getContext().getDatabaseName());
    }
    registry.addStable(
        Signature.of("pg_backend_pid", INTEGER),
        arguments -> (long) arguments.getContext().getProcessId());
    // Every node accepts writes.
    registry.addStable(Signature.of("pg_is_in_recovery", BOOLEAN), _ -> false);
    registry.addStable(Signature.of("pg_last_wal_receive_lsn", SqlType.TEXT), _ -> null);
    registry.addStable(
        Signature.of("pg_current_xact_id", SqlType.BIGINT),
        arguments ->
            arguments.getContext().getTransactionStartMicros() * SESSION_MODULUS
                + Math.floorMod(arguments.getContext().getProcessId(), SESSION_MODULUS));
    registry.addStable(
        Signature.of("current_schema", NAME),
        arguments -> listSchemas(arguments).stream().findFirst().orElse(null));
    registry.addStable(
        Signature.of("current_schemas", NAME_ARRAY, BOOLEAN),
        arguments -> {
          var names = new ArrayList<>(listSchemas(arguments));
          if (arguments.getBoolean(0) && !names.contains(NameScope.SYSTEM_SCHEMA_NAME)) {
            names.addFirst(NameScope.SYSTEM_SCHEMA_NAME);
          }
          return names;
        });
    registry.addStable(
        Signature.of("version", TEXT),
        arguments -> "PostgreSQL " + getSetting(arguments, "server_version"));
    registry.addStable(
        Signature.of("current_setting", TEXT, TEXT),
        arguments -> getSetting(arguments, arguments.getText(0)));
    registry.addStable(
        Signature.of("current_setting", TEXT, TEXT, BOOLEAN),
        arguments ->
            arguments.getBoolean(1)
                ? arguments.getContext().findSetting(arguments.getText(0))
                : getSetting(arguments, arguments.getText(0)));
    registry.add(
        new ScalarFunction(
            Signature.of("set_config", TEXT, TEXT, TEXT, BOOLEAN),
            Volatility.VOLATILE,
            /* isStrict= */ false,
            SessionFunctions::changeSetting));
    registry.addNullAccepting(
        Signature.of("pg_typeof", REGTYPE, ANY),
        arguments ->
            new ObjectReference(
                arguments.getType(0).getOid(),
                arguments
                    .getType(0)
                    .formatName(
                        arguments.getContext().getNameScope(),
                        arguments.getContext()::getCatalog)));
    registry.addImmutable(
        Signature.of("quote_ident", TEXT, TEXT),
        arguments -> Identifiers.quoteIdentifier(arguments.getText(0)));
  }

  private static List<String> listSchemas(Arguments arguments) {
    return arguments
        .getContext()
        .getNameScope()
        .listExistingSchemas(arguments.getContext().getCatalog());
  }

  /** A NULL value resets the setting. */
  private static String changeSetting(Arguments arguments) {
    if (!(arguments.findValue(0) instanceof String name)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "SET requires parameter name");
    }
    arguments
        .getContext()
        .changeSetting(
            name, (String) arguments.findValue(1), Boolean.TRUE.equals(arguments.findValue(2)));
    return getSetting(arguments, name);
  }

  private static String getSetting(Arguments arguments, String name) {
    String value = arguments.getContext().findSetting(name);
    if (value == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return value;
  }
}
