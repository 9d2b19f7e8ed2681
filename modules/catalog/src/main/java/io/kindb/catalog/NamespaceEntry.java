package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;

/**
 * An SQL schema. The schema {@code public} exists without an entry.
 *
 * @param dropped true for the entry that records the absence of {@code public}
 */
@Tag(4)
@Since(3)
public record NamespaceEntry(int id, NamespaceKey key, boolean dropped) implements CatalogObject {
  @Override
  public String name() {
    return key.schemaName();
  }
}
