package io.kindb.sql.expression;

import io.kindb.sql.type.PostgresList;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** Tests a call against the functions and operators of PostgreSQL. */
final class PostgresOverloads {
  /** Missing overloads that PostgreSQL prefers to one that KinDB has, or reaches through timetz. */
  private static final List<Signature> COMPETITORS =
      List.of(
          Signature.of("substring", SqlType.VOID, SqlType.TEXT, SqlType.TEXT, SqlType.TEXT),
          Signature.of("timezone", SqlType.VOID, SqlType.TEXT, SqlType.TIME));

  private PostgresOverloads() {}

  static List<Signature> addCompetitors(String name, List<Signature> signatures) {
    return Stream.concat(
            signatures.stream(),
            COMPETITORS.stream().filter(signature -> signature.name().equals(name)))
        .toList();
  }

  static boolean acceptsCall(String name, List<SqlType> argumentTypes) {
    // PostgreSQL's parser expands unnest of several arrays, so its catalog has no such overload.
    if (name.equals("unnest") && argumentTypes.size() > 1) {
      return argumentTypes.stream().allMatch(SqlType::isArray);
    }
    return PostgresList.FUNCTIONS.getValues(name).stream()
        .map(overload -> parseSignature(name, overload))
        .anyMatch(signature -> OverloadResolver.acceptsTypes(signature, argumentTypes));
  }

  private static Signature parseSignature(String name, String overload) {
    List<SqlType> types =
        Stream.of(overload.split("[(,.)]"))
            .filter(typeName -> !typeName.isEmpty())
            .map(PostgresOverloads::convertType)
            .toList();
    return new Signature(name, SqlType.VOID, types, overload.endsWith("...)"));
  }

  /** Only an untyped literal or parameter can be passed as a type that KinDB lacks. */
  private static SqlType convertType(String typeName) {
    SqlType type =
        SqlType.findByInternalName(
            typeName
                .replace("anycompatiblearray", "anyarray")
                .replace("anycompatible", "anyelement"));
    return type == null ? SqlType.UNKNOWN : type;
  }
}
