package io.kindb.simulator.model;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Table 1 references table 0, and table 2 references table 1. Row n is the only row of table n. */
class HistoryCheckerTest {
  private static final Outcome APPLIED = new Outcome.Applied(true);
  private static final Outcome STILL_CASCADING = new Outcome.Applied(false);
  private static final Outcome GRANDCHILD = new Outcome.RowFound(2, List.of(1, -1));

  @Test
  void acceptsPendingDeleteRowUntilItIsSeenToBeGone() {
    History history = createChain(Action.CASCADE);
    recordCall(history, new Operation.Delete(0), STILL_CASCADING);
    recordCall(history, new Operation.ReadRow(2), GRANDCHILD);
    recordCall(history, new Operation.ReadRow(2), new Outcome.NoRow());
    HistoryChecker.checkHistory(history);
    assertRejected(history, new Operation.ReadRow(2), GRANDCHILD);
  }

  @Test
  void rejectsOrphanOfCompleteCascade() {
    History history = createChain(Action.CASCADE);
    recordCall(history, new Operation.Delete(0), APPLIED);
    assertRejected(history, new Operation.ReadRow(2), GRANDCHILD);
  }

  @Test
  void rejectsDeleteAboveRestrictEdge() {
    assertRejected(createChain(Action.RESTRICT), new Operation.Delete(0), APPLIED);
  }

  @Test
  void rejectsCascadeAcrossSetNullEdge() {
    History history = createChain(Action.SET_NULL);
    recordCall(history, new Operation.Delete(0), APPLIED);
    assertRejected(history, new Operation.ReadRow(2), new Outcome.NoRow());
  }

  @Test
  void acceptsUnknownDeleteThatTakesEffectLate() {
    History history = createChain(Action.CASCADE);
    recordCall(history, new Operation.Delete(2), new Outcome.Unknown());
    recordCall(history, new Operation.ReadRow(2), GRANDCHILD);
    recordCall(history, new Operation.ReadRow(2), new Outcome.NoRow());
    HistoryChecker.checkHistory(history);
    assertRejected(history, new Operation.ReadRow(1), new Outcome.NoRow());
  }

  @Test
  void acceptsReadBetweenDeleteAndEndOfItsCascade() {
    History history = createChain(Action.CASCADE);
    Consumer<Outcome> delete = history.beginCall(new Operation.Delete(0));
    recordCall(history, new Operation.ReadRow(0), new Outcome.NoRow());
    Consumer<Outcome> read = history.beginCall(new Operation.ReadRow(2));
    delete.accept(APPLIED);
    read.accept(GRANDCHILD);
    HistoryChecker.checkHistory(history);
    assertRejected(history, new Operation.ReadRow(2), GRANDCHILD);
  }

  @Test
  void requiresNulledReferenceThatIsSetAgainAfterItsKeyWasDropped() {
    History history = createChain(Action.SET_NULL);
    recordCall(history, new Operation.Delete(1), STILL_CASCADING);
    recordCall(history, new Operation.SetAction(4, Action.NONE), STILL_CASCADING);
    recordCall(history, new Operation.SetReference(2, 2, 0, 1), APPLIED);
    recordCall(history, new Operation.ObserveNoCascades(), APPLIED);
    recordCall(history, new Operation.ReadRow(2), GRANDCHILD);
    HistoryChecker.checkHistory(history);
    assertRejected(history, new Operation.ReadRow(2), new Outcome.RowFound(2, List.of(-1, -1)));
  }

  @Test
  void rejectsDescendantAfterCompleteCascadeThatAnotherDeleteOvertook() {
    History history = createChain(Action.CASCADE);
    Consumer<Outcome> delete = history.beginCall(new Operation.Delete(0));
    recordCall(history, new Operation.ReadRow(0), new Outcome.NoRow());
    recordCall(history, new Operation.Delete(1), STILL_CASCADING);
    delete.accept(APPLIED);
    assertRejected(history, new Operation.ReadRow(2), GRANDCHILD);
  }

  @Test
  void acceptsPendingDeleteConflictOnlyForRowWithoutLiveParent() {
    History history = createChain(Action.CASCADE);
    recordCall(history, new Operation.Delete(0), STILL_CASCADING);
    recordCall(history, createInsertIfAbsent(1), new Outcome.NoRow());
    HistoryChecker.checkHistory(history);
    assertRejected(history, createInsertIfAbsent(ModelSchema.NO_ROW), new Outcome.NoRow());
  }

  private static Operation createInsertIfAbsent(int parent) {
    return new Operation.InsertIfAbsent(new Operation.Insert(2, 3, List.of(parent, -1)));
  }

  private static History createChain(Action lastAction) {
    var schema = new ModelSchema(3, 1, List.of(0, 0, 0, 0, 1, 0));
    var history =
        new History(
            schema,
            List.of(Action.NONE, Action.NONE, Action.CASCADE, Action.NONE, lastAction, Action.NONE),
            () -> 0);
    for (int row = 0; row < 3; row++) {
      recordCall(history, new Operation.Insert(row, row, List.of(row - 1, -1)), APPLIED);
    }
    return history;
  }

  private static void recordCall(History history, Operation operation, Outcome outcome) {
    history.beginCall(operation).accept(outcome);
  }

  private static void assertRejected(History history, Operation operation, Outcome outcome) {
    recordCall(history, operation, outcome);
    assertThatThrownBy(() -> HistoryChecker.checkHistory(history))
        .hasMessageContaining("not linearizable");
  }
}
