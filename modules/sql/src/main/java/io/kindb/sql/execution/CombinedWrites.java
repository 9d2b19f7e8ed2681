package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A statement whose WITH clause inserts, updates or deletes. Each such item runs to its end,
 * however much of it {@code main} reads. All parts read one snapshot, and the first to change a row
 * wins.
 *
 * @param referencedItems those whose rows are read, which run first
 * @param otherItems those that run after {@code main}
 */
public record CombinedWrites(
    List<Materialize> referencedItems, Operator main, List<Operator> otherItems)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    frame.getExecution().recordCombinedWrites();
    return ConcatenatedSource.<Supplier<RowSource>>of(
        List.of(
            () -> runItems(frame, referencedItems),
            () -> main.openMeasured(frame, NO_LIMIT),
            () -> runItems(frame, otherItems)),
        Supplier::get);
  }

  private static RowSource runItems(Frame frame, List<? extends Operator> items) {
    return RowSource.ofBatch(
        Batches.forEachSerially(
                items, item -> item.open(frame, NO_LIMIT).forEachBatch(_ -> Promise.done()))
            .map(_ -> List.of()));
  }

  /** Returns the operators of all parts, without their RETURNING lists. */
  public List<Operator> listParts() {
    return Stream.of(
            referencedItems.stream().map(Materialize::input), Stream.of(main), otherItems.stream())
        .flatMap(Function.identity())
        .map(CombinedWrites::removeProjections)
        .toList();
  }

  private static Operator removeProjections(Operator operator) {
    return operator instanceof Project project ? removeProjections(project.input()) : operator;
  }

  public boolean updatesOrDeletes() {
    return listParts().stream().anyMatch(part -> part instanceof Update || part instanceof Delete);
  }

  @Override
  public PlanDescription describe() {
    return main.describe();
  }
}
