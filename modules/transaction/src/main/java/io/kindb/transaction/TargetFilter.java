package io.kindb.transaction;

import io.kindb.catalog.Row;
import java.util.List;

/** Keeps a repeated UPDATE or DELETE from the rows that were inserted during its lock wait. */
@FunctionalInterface
public interface TargetFilter {
  /**
   * Returns the indexes of the {@code rows} to skip, or throws SQLSTATE 40001 if they are not
   * known.
   *
   * @param isComplete whether these are the scan's last rows, and each qualified by its own values
   */
  List<Integer> listSkippedIndexes(List<Row> rows, boolean isComplete);
}
