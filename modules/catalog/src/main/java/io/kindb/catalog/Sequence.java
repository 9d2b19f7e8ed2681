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
 * @param pendingBounds the narrower bounds of a block that has not committed, or null
 * @param restartValue the first value, or null if that is {@code start}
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
    @Since(3) @Nullable NamespaceKey customNamespace,
    @Since(4) @Nullable Bounds pendingBounds,
    @Since(7) @Nullable Long restartValue) {
  public record Bounds(long minimum, long maximum) {}

  public Sequence(
      int id,
      String name,
      DataType dataType,
      long start,
      long increment,
      long minimum,
      long maximum,
      long cacheSize,
      int originalId,
      @Nullable NamespaceKey customNamespace) {
    this(
        id,
        name,
        dataType,
        start,
        increment,
        minimum,
        maximum,
        cacheSize,
        originalId,
        customNamespace,
        null,
        null);
  }

  public Sequence {
    customNamespace = NamespaceKey.DEFAULT.equals(customNamespace) ? null : customNamespace;
    cacheSize = Math.max(cacheSize, 1);
    originalId = originalId == 0 ? id : originalId;
  }

  public NamespaceKey namespace() {
    return Objects.requireNonNullElse(customNamespace, NamespaceKey.DEFAULT);
  }

  public boolean isInBounds(long value) {
    return minimum <= value && value <= maximum;
  }

  /** Returns whether {@code value} is also within the pending bounds. */
  public boolean allowsValue(long value) {
    return isInBounds(value)
        && (pendingBounds == null
            || (pendingBounds.minimum <= value && value <= pendingBounds.maximum));
  }

  public boolean isNarrowerThan(Sequence other) {
    return minimum > other.minimum || maximum < other.maximum;
  }

  public Sequence withPendingBounds(@Nullable Bounds bounds) {
    return new Sequence(
        id,
        name,
        dataType,
        start,
        increment,
        minimum,
        maximum,
        cacheSize,
        originalId,
        customNamespace,
        bounds,
        restartValue);
  }

  public Sequence withIdentity(int newId, String newName) {
    return new Sequence(
        newId,
        newName,
        dataType,
        start,
        increment,
        minimum,
        maximum,
        cacheSize,
        originalId,
        customNamespace,
        null,
        restartValue);
  }

  /** Returns this sequence with {@code value} as its first one. */
  public Sequence withFirstValue(long value) {
    return new Sequence(
        id,
        name,
        dataType,
        start,
        increment,
        minimum,
        maximum,
        cacheSize,
        originalId,
        customNamespace,
        pendingBounds,
        value == start ? null : value);
  }

  public long getFirstValue() {
    return Objects.requireNonNullElse(restartValue, start);
  }
}
