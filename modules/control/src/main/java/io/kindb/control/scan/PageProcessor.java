package io.kindb.control.scan;

import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Optional;

/** One kind of work, for the duration of one task. A violation fails with {@link SqlException}. */
interface PageProcessor {
  /** Processes the page at {@code cursor}, and yields the next cursor unless it was the last. */
  Promise<Optional<Cursor>> processPage(Cursor cursor);

  /** Returns whether so many writes are buffered that the task should end. */
  default boolean isBufferFull() {
    return false;
  }

  /** Makes the effects of all processed pages durable. */
  default Promise<Unit> flush() {
    return Promise.done();
  }
}
