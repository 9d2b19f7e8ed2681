package io.kindb.catalog;

/**
 * A type with its modifier, which is encoded as PostgreSQL's {@code atttypmod} and -1 if absent.
 */
public record ColumnType(DataType dataType, int modifier) {
  public static ColumnType of(DataType dataType) {
    return new ColumnType(dataType, -1);
  }
}
