package io.kindb.transaction.execution;

import io.kindb.kvclient.sequence.SequenceCache;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.ConstraintErrors;
import java.time.ZoneId;

/** What the transactions of all event loops of a node share. Thread-safe. */
public final class NodeResources {
  private final RowEvaluator evaluator;
  private final SequenceCache sequenceCache = new SequenceCache();

  public NodeResources(RowEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  public ConstraintErrors createErrors(ZoneId timeZone) {
    return new ConstraintErrors(evaluator.withTimeZone(timeZone));
  }

  public SequenceCache getSequenceCache() {
    return sequenceCache;
  }
}
