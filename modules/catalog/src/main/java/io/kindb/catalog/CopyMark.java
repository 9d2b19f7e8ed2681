package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Identifies the latest transaction block that discarded data which it may have copied. An open
 * transaction that meets a new mark cannot tell whether the copy needed its buffered values.
 *
 * @param baseVersion the catalog version on which that block began
 */
@Tag(5)
@Since(3)
public record CopyMark(long baseVersion) implements CatalogObject {
  /** Reserved, and below every other id. */
  private static final int ID = 1;

  /** Returns {@code catalog} with this mark instead of its earlier one. */
  public Catalog applyTo(Catalog catalog) {
    return catalog.withObjects(
        Stream.concat(Stream.of(this), catalog.objects().stream().filter(other -> other.id() != ID))
            .toList());
  }

  public static Optional<CopyMark> findMark(Catalog catalog) {
    return catalog.streamObjects(CopyMark.class).findAny();
  }

  @Override
  public int id() {
    return ID;
  }

  @Override
  public String name() {
    return "";
  }
}
