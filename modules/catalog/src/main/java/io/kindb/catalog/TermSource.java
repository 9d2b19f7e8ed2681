package io.kindb.catalog;

import io.kindb.runtime.Tag;

/** What a part of a GIN index's key contributes to its entries. */
public enum TermSource {
  /**
   * No terms. The first such part precedes the term in each entry, and determines its partition.
   */
  @Tag(0)
  SCALAR,
  @Tag(1)
  LEXEMES,
  @Tag(2)
  TRIGRAMS,
  @Tag(3)
  ELEMENTS,
  /** The values of a {@code jsonb} document with their paths, and its top-level keys. */
  @Tag(4)
  JSON_KEYS_AND_VALUES,
  @Tag(5)
  JSON_VALUES
}
