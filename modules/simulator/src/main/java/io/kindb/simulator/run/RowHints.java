package io.kindb.simulator.run;

import io.kindb.simulator.model.ModelSchema;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import java.util.BitSet;

/**
 * Estimates which rows of a space exist, from the latest responses. Most uniformly drawn writes
 * find no row or no parent, and so take part in no race.
 */
final class RowHints {
  private final BitSet presentRows = new BitSet();

  boolean isLikelyToApply(Operation.Write write) {
    return switch (write) {
      case Operation.Insert insert ->
          !presentRows.get(insert.row())
              && insert.parents().stream().allMatch(parent -> isValidParent(insert.row(), parent));
      case Operation.InsertIfAbsent(Operation.Insert insert) -> isLikelyToApply(insert);
      case Operation.SetReference update ->
          presentRows.get(update.row()) && isValidParent(update.row(), update.parent());
      case Operation.SetTag _, Operation.Delete _, Operation.DeleteRows _ ->
          presentRows.get(write.row());
    };
  }

  void recordOutcome(Operation.Write write, Outcome outcome) {
    switch (outcome) {
      case Outcome.Applied _ -> presentRows.set(write.row(), !(write instanceof Operation.Delete));
      case Outcome.DuplicateKey _ -> presentRows.set(write.row());
      case Outcome.NoRow _ ->
          presentRows.set(write.row(), write instanceof Operation.InsertIfAbsent);
      default -> {}
    }
  }

  private boolean isValidParent(int row, int parent) {
    return parent == ModelSchema.NO_ROW || parent == row || presentRows.get(parent);
  }
}
