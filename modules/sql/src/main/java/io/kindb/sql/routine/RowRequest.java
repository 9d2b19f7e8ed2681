package io.kindb.sql.routine;

/** The rows that a function uses of one of its statements. */
public enum RowRequest {
  NONE(0, true),
  FIRST(1, false),
  /** For a caller that refuses a second row. */
  FIRST_TWO(2, false),
  /** As {@link #FIRST}, but all rows are computed and counted. */
  FIRST_OF_ALL(1, true),
  ALL(Long.MAX_VALUE, true);

  private final long keptCount;
  private final boolean readsAll;

  RowRequest(long keptCount, boolean readsAll) {
    this.keptCount = keptCount;
    this.readsAll = readsAll;
  }

  public long getKeptCount() {
    return keptCount;
  }

  /** Returns false if a query ends after the kept rows. A write always runs to its end. */
  public boolean readsAll() {
    return readsAll;
  }
}
