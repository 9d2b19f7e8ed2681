package io.kindb.integrity.transaction;

import io.kindb.integrity.RowEvaluator;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.integrity.buffer.WriteMemory;
import io.kindb.integrity.buffer.WriteQuota;
import io.kindb.integrity.constraint.ConstraintErrors;
import io.kindb.txn.sequence.SequenceCache;

/** What the transactions of all event loops of a node share. Thread-safe. */
public final class NodeResources {
  private final ConstraintErrors errors;
  private final SequenceCache sequenceCache = new SequenceCache();
  private final WriteMemory writeMemory;

  /** {@code writeBufferBudgetBytes} limits the heap that all large transactions use together. */
  public NodeResources(RowEvaluator evaluator, long writeBufferBudgetBytes) {
    this.errors = new ConstraintErrors(evaluator);
    writeMemory = new WriteMemory(writeBufferBudgetBytes);
  }

  ConstraintErrors getErrors() {
    return errors;
  }

  SequenceCache getSequenceCache() {
    return sequenceCache;
  }

  WriteBuffer createWriteBuffer() {
    return new WriteBuffer(new WriteQuota(writeMemory));
  }
}
