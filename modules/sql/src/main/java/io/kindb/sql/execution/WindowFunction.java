package io.kindb.sql.execution;

/** What a {@link Window} computes for each row. */
public sealed interface WindowFunction {
  /** The functions of a row's position in its partition. */
  enum Ranking implements WindowFunction {
    ROW_NUMBER,
    RANK,
    DENSE_RANK
  }

  /** An aggregate over the default frame: the partition up to the row's last peer. */
  record Aggregation(AggregateCall call) implements WindowFunction {}
}
