package io.kindb.integrity.transaction;

import io.kindb.integrity.RowEvaluator;
import io.kindb.integrity.constraint.ConstraintErrors;
import io.kindb.txn.sequence.SequenceCache;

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
