package io.kindb.sql.execution;

/** Orders its input in memory. Under a small row limit it keeps only the first rows. */
public record Sort(Operator input, RowOrder order) implements Operator {

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    var sorter = new RowSorter(frame, order, rowLimit);
    return RowSource.defer(
        sorter
            .addRows(input.openMeasuredForSort(frame, rowLimit))
            .map(_ -> frame.createSource(sorter.finish())));
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("Sort", input);
  }
}
