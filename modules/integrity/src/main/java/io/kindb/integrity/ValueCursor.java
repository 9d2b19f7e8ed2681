package io.kindb.integrity;

import io.kindb.runtime.Promise;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of a scan's rows by column id, in pages. One fetch may be in progress at a time. */
public interface ValueCursor {
  /** Yields the next rows, or an empty list at the end. */
  Promise<List<@Nullable Object[]>> fetchValues();
}
