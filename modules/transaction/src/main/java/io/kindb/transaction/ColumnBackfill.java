package io.kindb.transaction;

import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE that assigns only columns which its own block has added. No other session can see those
 * columns, and every rollback that undoes the UPDATE drops them. So the values go to the stored
 * rows at once, in small transactions, and the block, which has locked the table, does not buffer
 * those rows.
 */
public interface ColumnBackfill {
  /** How many rows to pass at a time, if there are that many. */
  int ROUND_ROW_COUNT = 1_024;

  /**
   * Gives each of {@code rows}, which the statement has read, the assigned columns of its values.
   * Yields the indexes of the rows that it declines, which the statement must lock and update.
   */
  Promise<BitSet> writeRows(List<Row> rows, List<@Nullable Object[]> values);
}
