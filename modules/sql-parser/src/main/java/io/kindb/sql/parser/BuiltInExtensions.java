package io.kindb.sql.parser;

import io.kindb.sql.ast.QualifiedName;
import org.jspecify.annotations.Nullable;

/** The extensions of PostgreSQL whose objects always exist, in every database. */
final class BuiltInExtensions {
  private BuiltInExtensions() {}

  /** Returns the notice for CREATE EXTENSION, or null if {@code name} is not built in. */
  static @Nullable String findNotice(String name) {
    return switch (name) {
      case "pg_stat_statements", "uuid-ossp", "pg_trgm", "btree_gin", "btree_gist", "unaccent" ->
          "extension \"" + name + "\" is built in, skipping";
      case "pgcrypto" -> "of extension \"pgcrypto\", only gen_random_uuid is available, skipping";
      case "hstore" ->
          "the type and the functions of extension \"hstore\" are not available, skipping";

      default -> null;
    };
  }

  /** Drops the schema in which PostgreSQL would have created the function {@code name}. */
  static QualifiedName resolveFunction(QualifiedName name) {
    return name.schema() != null
            && name.name()
                .matches(
                    "uuid_(generate_v(1|1mc|3|4|5)|ns_(dns|url|oid|x500)|nil)|gen_random_uuid|unaccent|((strict_)?word_)?similarity|show_(trgm|limit)|pg_stat_statements_reset")
        ? QualifiedName.of(name.name())
        : name;
  }
}
