package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.control.SchemaChange;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.ExpectedFailure;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Refuses one statement if it narrows a sequence past its counter. Binding cannot wait for a read,
 * so it is abandoned at each counter that is missing, and repeated after the read.
 */
final class SequenceBoundsCheck {
  private static final class MissingCounterException extends RuntimeException
      implements ExpectedFailure {
    private static final long serialVersionUID = 1;

    final transient Sequence sequence;

    MissingCounterException(Sequence sequence) {
      super(null, null, false, false);
      this.sequence = sequence;
    }
  }

  private final Function<Sequence, Promise<SequenceCounter>> counterReader;
  private final Map<Integer, Long> valuesBySequenceId = new HashMap<>();

  SequenceBoundsCheck(Function<Sequence, Promise<SequenceCounter>> counterReader) {
    this.counterReader = counterReader;
  }

  /** Passes {@code changer} a binder that checks the result of {@code binder}. */
  Promise<Unit> changeSchema(
      Function<Function<Catalog, SchemaChange>, Promise<Unit>> changer,
      Function<Catalog, SchemaChange> binder) {
    return changer
        .apply(base -> checkChange(base, binder.apply(base)))
        .recover(
            failure ->
                failure instanceof MissingCounterException missing
                    ? readCounter(missing.sequence).then(_ -> changeSchema(changer, binder))
                    : Promise.failed(failure));
  }

  private Promise<Unit> readCounter(Sequence sequence) {
    return counterReader
        .apply(sequence)
        .map(
            counter -> {
              valuesBySequenceId.put(sequence.id(), counter.value());
              return Unit.VALUE;
            });
  }

  private SchemaChange checkChange(Catalog base, SchemaChange change) {
    var oldSequencesById = new HashMap<Integer, Sequence>();
    base.sequences().forEach(sequence -> oldSequencesById.put(sequence.id(), sequence));
    for (Sequence sequence : change.target().sequences()) {
      Sequence old = oldSequencesById.get(sequence.id());
      if (old != null
          && (sequence.minimum() > old.minimum() || sequence.maximum() < old.maximum())) {
        Long value = valuesBySequenceId.get(sequence.id());
        if (value == null) {
          throw new MissingCounterException(old);
        }
        checkValue(sequence, value);
      }
    }
    return change;
  }

  private static void checkValue(Sequence sequence, long value) {
    if (value < sequence.minimum() || value > sequence.maximum()) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          value < sequence.minimum()
              ? "RESTART value (%d) cannot be less than MINVALUE (%d)"
                  .formatted(value, sequence.minimum())
              : "RESTART value (%d) cannot be greater than MAXVALUE (%d)"
                  .formatted(value, sequence.maximum()));
    }
  }
}
