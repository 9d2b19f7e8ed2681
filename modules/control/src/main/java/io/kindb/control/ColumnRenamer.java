package io.kindb.control;

import io.kindb.catalog.ColumnType;
import java.util.Map;

/** Rewrites the SQL text of a stored expression. */
public interface ColumnRenamer {
  /**
   * Returns {@code expression} with each column that is a key of {@code newNames} renamed, and each
   * that is a key of {@code castTypes} cast.
   */
  String renameColumns(
      String expression, Map<String, String> newNames, Map<String, ColumnType> castTypes);
}
