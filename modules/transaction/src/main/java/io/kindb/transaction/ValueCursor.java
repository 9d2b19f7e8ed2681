package io.kindb.transaction;

import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The values of a scan's rows by column id, in pages. One fetch may be in progress at a time. */
public interface ValueCursor {
  /** Yields the next rows, or an empty list at the end. */
  Promise<List<@Nullable Object[]>> fetchValues();

  /** After a fetch, estimates the heap of its page, and of what the cursor has read ahead. */
  long getHeldBytes();

  /** Returns a cursor of {@code fetcher}'s pages, whose size {@code heldBytes} reports. */
  static ValueCursor of(
      Supplier<Promise<List<@Nullable Object[]>>> fetcher, LongSupplier heldBytes) {
    return new ValueCursor() {
      @Override
      public Promise<List<@Nullable Object[]>> fetchValues() {
        return fetcher.get();
      }

      @Override
      public long getHeldBytes() {
        return heldBytes.getAsLong();
      }
    };
  }
}
