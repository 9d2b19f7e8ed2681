package io.kindb.integrity;

import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import java.util.List;

/** The rows of a scan, in pages. One fetch may be in progress at a time. */
public interface RowCursor {
  /** Yields the next rows, or an empty list at the end. */
  Promise<List<Row>> fetchRows();
}
