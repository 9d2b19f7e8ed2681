package io.kindb.catalog;

/** Identifies an SQL schema: a namespace of relations within one database. */
public record NamespaceKey(int databaseId, String schemaName) {
  public static final String PUBLIC_NAME = "public";

  /** The schema {@code public} of the database {@code kindb}. */
  public static final NamespaceKey DEFAULT =
      new NamespaceKey(DatabaseEntry.DEFAULT.id(), PUBLIC_NAME);

  public boolean isPublic() {
    return schemaName.equals(PUBLIC_NAME);
  }
}
