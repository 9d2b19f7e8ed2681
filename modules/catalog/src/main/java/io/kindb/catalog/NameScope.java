package io.kindb.catalog;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a session resolves names: its database, and the schemas of its {@code search_path}. */
public record NameScope(int databaseId, List<String> searchPath) {
  /** It holds no object of a user, and is searched first wherever the path lists it. */
  public static final String SYSTEM_SCHEMA_NAME = "pg_catalog";

  public static final NameScope DEFAULT =
      new NameScope(DatabaseEntry.DEFAULT.id(), List.of(NamespaceKey.PUBLIC_NAME));

  /** Returns the scope of stored text, in which a type without a schema is in {@code public}. */
  public NameScope getStoredScope() {
    return new NameScope(databaseId, DEFAULT.searchPath);
  }

  /**
   * Returns whether the name of {@code type} finds it. Requests {@code catalog} only if an earlier
   * schema could hide it.
   */
  public boolean isVisible(UserType type, Supplier<Catalog> catalog) {
    int pathIndex = searchPath.indexOf(type.getNamespace().schemaName());
    return pathIndex >= 0
        && searchPath.subList(0, pathIndex).stream()
            .allMatch(
                schemaName ->
                    catalog.get().findUserType(getNamespace(schemaName), type.name()) == null);
  }

  public NamespaceKey getNamespace(String schemaName) {
    return new NamespaceKey(databaseId, schemaName);
  }

  /**
   * Returns the first result of {@code finder} in {@code schemaName} or, if that is null, on the
   * search path.
   */
  public <T> @Nullable T findObject(
      @Nullable String schemaName, Function<NamespaceKey, @Nullable T> finder) {
    for (String candidate : schemaName == null ? searchPath : List.of(schemaName)) {
      T object = finder.apply(getNamespace(candidate));
      if (object != null) {
        return object;
      }
    }
    return null;
  }

  /** Returns the schemas of the search path that exist. New objects are created in the first. */
  public List<String> listExistingSchemas(Catalog catalog) {
    return searchPath.stream()
        .filter(name -> name.equals(SYSTEM_SCHEMA_NAME) || catalog.hasNamespace(getNamespace(name)))
        .toList();
  }
}
