package io.kindb.catalog;

import io.kindb.runtime.Since;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sequence definition. Its counter is stored in a partition.
 *
 * @param cacheSize how many values a node takes at a time; data of format version 1 has none
 * @param originalId the id before the first restart, which gives a sequence a new id
 * @param customNamespace null for the default namespace
 */
public record Sequence(
    int id,
    String name,
    DataType dataType,
    long start,
    long increment,
    long minimum,
    long maximum,
    @Since(2) long cacheSize,
    @Since(2) int originalId,
    @Since(3) @Nullable NamespaceKey customNamespace) {
  public Sequence {
    customNamespace = NamespaceKey.DEFAULT.equals(customNamespace) ? null : customNamespace;
    cacheSize = Math.max(cacheSize, 1);
    originalId = originalId == 0 ? id : originalId;
  }

  public NamespaceKey namespace() {
    return Objects.requireNonNullElse(customNamespace, NamespaceKey.DEFAULT);
  }
}
