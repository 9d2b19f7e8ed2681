package io.kindb.sql.system;

import io.kindb.catalog.Sequence;
import io.kindb.partition.protocol.SequenceCounter;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.EvaluationContext;
import java.util.List;

/** A sequence with the current value of its counter. */
record SequenceState(Sequence sequence, SequenceCounter counter) {
  static Promise<List<SequenceState>> listStates(SystemSources sources, EvaluationContext context) {
    return Promise.all(
        context.getCatalog().sequences().stream()
            .map(
                sequence ->
                    sources
                        .sequenceReader()
                        .apply(sequence)
                        .map(counter -> new SequenceState(sequence, counter)))
            .toList());
  }
}
