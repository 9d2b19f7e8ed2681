package io.kindb.transaction;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.TableSchema;
import org.jspecify.annotations.Nullable;

/**
 * A range of a table's primary key or of one of its indexes.
 *
 * <p>Index order is the indexed columns, with NULL last, and then the primary key. A range with a
 * bound excludes NULL in the bounded column. A reverse index has no entry for a row with NULL in
 * any of its columns. The scan contacts one partition if {@code prefixValues} determine it, and all
 * partitions otherwise.
 *
 * @param index null for the primary key
 * @param prefixValues the values of the leading columns in that order; a null element means IS NULL
 * @param lowerBound a bound on the column that follows the prefix
 * @param expectedRowCount how many rows the caller expects to fetch, or {@link #ALL_ROWS}. It sizes
 *     the first page and does not end the scan.
 */
public record ScanRange(
    TableSchema table,
    @Nullable IndexSchema index,
    @Nullable Object[] prefixValues,
    @Nullable Bound lowerBound,
    @Nullable Bound upperBound,
    Order order,
    int expectedRowCount) {
  public static final int ALL_ROWS = Integer.MAX_VALUE;

  /** One end of a range. */
  public record Bound(Object value, boolean inclusive) {}

  /** The order of a scan's rows. */
  public enum Order {
    ASCENDING,
    DESCENDING,
    /** Partitions are read in parallel, and their pages are returned as they arrive. */
    UNORDERED
  }

  /** Returns an unordered scan of all rows. */
  public static ScanRange forTable(TableSchema table) {
    return new ScanRange(table, null, new Object[0], null, null, Order.UNORDERED, ALL_ROWS);
  }
}
