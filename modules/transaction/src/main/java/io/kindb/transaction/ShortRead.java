package io.kindb.transaction;

import io.kindb.catalog.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement that only returns the first rows of one range in one partition. Outside a transaction
 * block it needs no write buffer, no locks and no plan state.
 */
public interface ShortRead<T> {
  /** The most rows that a short read returns. */
  int MAX_ROW_COUNT = 64;

  /** Returns the range, whose {@code expectedRowCount} is the most rows that are returned. */
  ScanRange getRange();

  /** Returns the statement's result, or null if the statement must run as any other. */
  @Nullable T acceptRows(List<Row> rows);

  /** Reports that one page has too few rows, because they are large or its entries are stale. */
  void recordIncompletePage();
}
