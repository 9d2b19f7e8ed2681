package io.kindb.integrity;

import io.kindb.catalog.Row;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE that assigns only columns which its own block has added. No other session can see those
 * columns, and every rollback that undoes the UPDATE drops them. So the values go to the stored
 * rows at once, in small transactions, and the block neither buffers nor locks those rows.
 */
public interface ColumnFill {
  /**
   * Gives each of {@code rows}, which the statement has read, the assigned columns of its values.
   */
  Promise<Unit> addRows(List<Row> rows, List<@Nullable Object[]> values);

  /** Must complete after the last {@link #addRows}, before the statement's body ends. */
  Promise<Unit> finish();
}
