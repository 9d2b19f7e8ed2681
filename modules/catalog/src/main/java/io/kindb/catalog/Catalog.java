package io.kindb.catalog;

import java.util.List;

/**
 * One immutable version of the schema with all its constraints. Lists are ordered by id.
 *
 * @param nextId the id of the next table, index, constraint or sequence
 */
public record Catalog(
    long version,
    int nextId,
    List<Table> tables,
    List<ForeignKey> foreignKeys,
    List<Sequence> sequences) {

  /** The catalog of a new cluster. Ids below {@code nextId} are reserved for system relations. */
  public static final Catalog INITIAL = new Catalog(1, 16_384, List.of(), List.of(), List.of());

  public Catalog withVersion(long newVersion) {
    return new Catalog(newVersion, nextId, tables, foreignKeys, sequences);
  }
}
