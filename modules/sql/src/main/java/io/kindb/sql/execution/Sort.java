package io.kindb.sql.execution;

/** Orders its input. Under a small row limit it keeps only the first rows. */
public record Sort(Operator input, RowOrder order) implements Operator {

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    var sorter = new ExternalSorter(frame, order, rowLimit);
    return RowSource.defer(
        input
            .openMeasuredForSort(frame, rowLimit)
            .forEachBatch(sorter::addRows)
            .map(_ -> sorter.finishRows()));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Sort", input);
  }
}
