package io.kindb.sql.system;

import io.kindb.sql.ast.QualifiedName;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schemas. They are fixed: user objects are all in {@link #PUBLIC}. */
enum Namespace {
  PG_CATALOG(11),
  PUBLIC(2200),
  INFORMATION_SCHEMA(13_000),
  KINDB(13_001);

  private final long oid;

  Namespace(long oid) {
    this.oid = oid;
  }

  static @Nullable Namespace findNamespace(Predicate<Namespace> condition) {
    return Stream.of(values()).filter(condition).findFirst().orElse(null);
  }

  long getOid() {
    return oid;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether a name without a schema can find this schema's relations. */
  boolean isInSearchPath() {
    return this == PG_CATALOG || this == PUBLIC;
  }

  QualifiedName qualifyName(String name) {
    return new QualifiedName(getName(), name);
  }
}
