package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The name of a relation or function, with its schema if the statement gives one. */
public record QualifiedName(@Nullable String schema, String name) {
  private static final List<String> BUILT_IN_SCHEMAS =
      List.of("public", "pg_catalog", "information_schema", "kindb");

  /** Returns whether the name has a schema that exists only if a user has created it. */
  public boolean hasUserSchema() {
    return schema != null && !BUILT_IN_SCHEMAS.contains(schema);
  }

  public static QualifiedName of(String name) {
    return new QualifiedName(null, name);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
