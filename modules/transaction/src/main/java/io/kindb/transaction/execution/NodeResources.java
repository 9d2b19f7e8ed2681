package io.kindb.transaction.execution;

import io.kindb.kvclient.sequence.SequenceCache;
import io.kindb.transaction.RowEvaluator;
import io.kindb.transaction.constraint.ConstraintErrors;

/** What the transactions of all event loops of a node share. Thread-safe. */
public final class NodeResources {
  private final ConstraintErrors errors;
  private final SequenceCache sequenceCache = new SequenceCache();

  public NodeResources(RowEvaluator evaluator) {
    this.errors = new ConstraintErrors(evaluator);
  }

  ConstraintErrors getErrors() {
    return errors;
  }

  SequenceCache getSequenceCache() {
    return sequenceCache;
  }
}
