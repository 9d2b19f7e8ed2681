package io.kindb.sql.expression;

import org.jspecify.annotations.Nullable;

/** The state of one aggregate over one group. The caller applies DISTINCT, FILTER and ORDER BY. */
public interface Accumulator {
  /** Adds one row's argument values, nulls included. The array is not retained. */
  void add(@Nullable Object[] arguments);

  /** Returns the aggregate of the rows added so far. More rows may be added afterwards. */
  @Nullable Object getResult();

  /** Returns the value to which the rows so far have been reduced, if the state is one value. */
  default @Nullable Object getState() {
    return null;
  }

  /** Returns the length of the text that it has built, which can exceed the size of its inputs. */
  default long getTextLength() {
    return 0;
  }
}
