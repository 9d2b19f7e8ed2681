package io.kindb.catalog;

import org.jspecify.annotations.Nullable;

/** Identifies an SQL schema: a namespace of relations within one database. */
public record NamespaceKey(int databaseId, String schemaName) {
  public static final String PUBLIC_NAME = "public";

  /** The schema {@code public} of the database {@code kindb}. */
  public static final NamespaceKey DEFAULT =
      new NamespaceKey(DatabaseEntry.DEFAULT.id(), PUBLIC_NAME);

  /** Returns null for {@code public}. */
  public @Nullable String findUserSchemaName() {
    return isPublic() ? null : schemaName;
  }

  public boolean isPublic() {
    return schemaName.equals(PUBLIC_NAME);
  }
}
