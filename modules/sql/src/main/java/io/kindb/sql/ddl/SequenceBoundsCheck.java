package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.BlockRequiredException;
import io.kindb.control.SchemaChange;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;

/**
 * Refuses one statement if it narrows a sequence past its counter. The counter is read after the
 * statement has been staged, since only then no other session can pass the new bounds.
 */
public final class SequenceBoundsCheck {
  private final Function<Sequence, Promise<SequenceCounter>> counterReader;
  private List<Sequence> narrowedSequences = List.of();

  SequenceBoundsCheck(Function<Sequence, Promise<SequenceCounter>> counterReader) {
    this.counterReader = counterReader;
  }

  /** Returns {@code change}, or throws {@link BlockRequiredException}. */
  static SchemaChange requireNoNarrowing(Catalog base, SchemaChange change) {
    if (!listNarrowedSequences(base, change).isEmpty()) {
      throw new BlockRequiredException();
    }
    return change;
  }

  SchemaChange recordChange(Catalog base, SchemaChange change) {
    narrowedSequences = listNarrowedSequences(base, change);
    return change;
  }

  /** Checks the sequences of the last {@link #recordChange}. */
  Promise<Unit> checkCounters() {
    return Promise.all(
            narrowedSequences.stream()
                .map(
                    sequence ->
                        counterReader
                            .apply(sequence)
                            .map(counter -> checkValue(sequence, counter.value())))
                .toList())
        .map(_ -> Unit.VALUE);
  }

  private static List<Sequence> listNarrowedSequences(Catalog base, SchemaChange change) {
    var oldSequencesById = new HashMap<Integer, Sequence>();
    base.sequences().forEach(sequence -> oldSequencesById.put(sequence.id(), sequence));
    return change.target().sequences().stream()
        .filter(
            sequence ->
                sequence.isNarrowerThan(oldSequencesById.getOrDefault(sequence.id(), sequence)))
        .toList();
  }

  private static Unit checkValue(Sequence sequence, long value) {
    if (!sequence.isInBounds(value)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          value < sequence.minimum()
              ? "RESTART value (%d) cannot be less than MINVALUE (%d)"
                  .formatted(value, sequence.minimum())
              : "RESTART value (%d) cannot be greater than MAXVALUE (%d)"
                  .formatted(value, sequence.maximum()));
    }
    return Unit.VALUE;
  }
}
