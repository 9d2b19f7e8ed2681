package io.kindb.catalog;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An enum or a domain. */
public interface UserType {
  int id();

  int databaseId();

  String name();

  /** Returns null for the schema {@code public}. */
  @Nullable String userSchemaName();

  default NamespaceKey getNamespace() {
    return new NamespaceKey(
        databaseId(), Objects.requireNonNullElse(userSchemaName(), NamespaceKey.PUBLIC_NAME));
  }
}
