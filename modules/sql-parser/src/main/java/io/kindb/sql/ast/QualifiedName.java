package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/** The name of a relation or function, with its schema if the statement gives one. */
public record QualifiedName(@Nullable String schema, String name) {
  public static QualifiedName of(String name) {
    return new QualifiedName(null, name);
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
