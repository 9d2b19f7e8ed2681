package io.kindb.control;

import java.util.Map;

/** Rewrites the SQL text of a stored expression. */
public interface ColumnRenamer {
  /** Returns {@code expression} with each column that is a key of {@code newNames} renamed. */
  String renameColumns(String expression, Map<String, String> newNames);
}
