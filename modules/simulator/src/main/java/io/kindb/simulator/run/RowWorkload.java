package io.kindb.simulator.run;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.ModelSchema;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Random reads, writes and transactions on the generated schema, recorded for the history checker.
 */
final class RowWorkload {
  private final RandomGenerator random;
  private final WorkloadProfile profile;
  private final ModelSchema model;
  private final RowSpaces spaces;
  private final RunStatistics statistics;
  private long nextTag = 1;

  RowWorkload(
      RandomGenerator random,
      WorkloadProfile profile,
      ModelSchema model,
      RowSpaces spaces,
      RunStatistics statistics) {
    this.random = random;
    this.profile = profile;
    this.model = model;
    this.spaces = spaces;
    this.statistics = statistics;
  }

  Promise<Unit> runOperation(Client client) {
    RowSpace space = spaces.drawSpace();
    if (random.nextInt(100) < profile.transactionPercent()) {
      return runTransaction(client, space);
    }
    int row = random.nextInt(model.getRowCount());
    int column = random.nextInt(model.parentTables().size());
    int choice = random.nextInt(100);
    Operation operation =
        choice < 11
            ? new Operation.ReadRow(row)
            : choice < 20
                ? new Operation.ListChildren(column, drawParent(column))
                : drawLikelyWrite(space, List.of());
    Consumer<Outcome> call = beginCall(space, operation);
    return client
        .execute(space.formatStatement(operation))
        .map(
            result -> {
              call.accept(recordOutcome(space, operation, result));
              return Unit.VALUE;
            });
  }

  /** Reads every row after the cascades have ended, which pins the final state. */
  void readFinalState(SimulatedConnection connection) {
    for (RowSpace space : spaces.getAllSpaces()) {
      space
          .history()
          .beginCall(new Operation.ObserveNoCascades())
          .accept(new Outcome.Applied(true));
      for (int row = 0; row < model.getRowCount(); row++) {
        var read = new Operation.ReadRow(row);
        Consumer<Outcome> call = space.history().beginCall(read);
        call.accept(
            space.parseOutcome(
                read, connection.awaitResult(space.formatStatement(read)).requireSuccess()));
      }
    }
  }

  /** The writes that changed a row must take effect together, between COMMIT and its response. */
  private Promise<Unit> runTransaction(Client client, RowSpace space) {
    var appliedWrites = new ArrayList<Operation.Write>();
    Promise<SqlResult> lastResult = client.execute("BEGIN");
    for (int count = random.nextInt(2, 6); count > 0; count--) {
      lastResult =
          lastResult.then(
              previous ->
                  previous.error() != null
                      ? Promise.of(previous)
                      : client
                          .pause(profile.maxStatementPauseMillis())
                          .then(
                              _ ->
                                  drawVariant()
                                      ? runUndoneWrite(client, space, appliedWrites)
                                      : runBlockWrite(client, space, appliedWrites)));
    }
    return lastResult.then(
        result ->
            result.error() == null
                ? commit(client, space, new Operation.Transaction(appliedWrites))
                : client.execute("ROLLBACK").map(_ -> Unit.VALUE));
  }

  private Promise<SqlResult> runUndoneWrite(
      Client client, RowSpace space, List<Operation.Write> appliedWrites) {
    return client
        .execute("SAVEPOINT undone")
        .then(_ -> runBlockWrite(client, space, new ArrayList<>(appliedWrites)))
        .then(_ -> client.execute("ROLLBACK TO SAVEPOINT undone"));
  }

  /** Until a block has changed a row, its statements must fail as single statements would. */
  private Promise<SqlResult> runBlockWrite(
      Client client, RowSpace space, List<Operation.Write> appliedWrites) {
    Operation.Write write = drawLikelyWrite(space, appliedWrites);
    if (write instanceof Operation.Delete(int row) && drawVariant()) {
      return runWideDelete(client, space, row, appliedWrites);
    }
    Consumer<Outcome> call = appliedWrites.isEmpty() ? space.history().beginCall(write) : _ -> {};
    return client
        .execute(space.formatStatement(write))
        .map(
            result -> {
              Outcome outcome = recordOutcome(space, write, result);
              if (outcome instanceof Outcome.Applied) {
                appliedWrites.add(write);
              }
              boolean isBuffered =
                  outcome instanceof Outcome.Applied || outcome instanceof Outcome.Unknown;
              call.accept(isBuffered ? new Outcome.Refused() : outcome);
              return result;
            });
  }

  /** Deletes {@code row} and another row of its table in one statement of a block. */
  private Promise<SqlResult> runWideDelete(
      Client client, RowSpace space, int row, List<Operation.Write> appliedWrites) {
    int table = model.getTable(row);
    var delete = new Operation.DeleteRows(List.of(row, drawRowOfTable(table)));
    return client
        .execute(space.formatStatement(delete))
        .map(
            result -> {
              if (space.parseOutcome(delete, result) instanceof Outcome.Applied) {
                appliedWrites.add(new Operation.DeleteRows(space.parseRows(table, result)));
              }
              return result;
            });
  }

  private static Outcome recordOutcome(RowSpace space, Operation operation, SqlResult result) {
    Outcome outcome = space.parseOutcome(operation, result);
    if (operation instanceof Operation.Write write) {
      space.hints().recordOutcome(write, outcome);
    }
    return outcome;
  }

  private Promise<Unit> commit(Client client, RowSpace space, Operation.Transaction transaction) {
    Consumer<Outcome> call = beginCall(space, transaction);
    return client
        .execute("COMMIT")
        .map(
            result -> {
              Outcome outcome = space.parseOutcome(transaction, result);
              call.accept(
                  outcome instanceof Outcome.Applied || outcome instanceof Outcome.Unknown
                      ? outcome
                      : new Outcome.Refused());
              return Unit.VALUE;
            });
  }

  private Consumer<Outcome> beginCall(RowSpace space, Operation operation) {
    return space
        .history()
        .beginCall(operation)
        .andThen(outcome -> statistics.countOutcome(operation, outcome));
  }

  private Operation.Write drawLikelyWrite(RowSpace space, List<Operation.Write> earlierWrites) {
    Operation.Write write = drawWrite(drawRow(earlierWrites));
    for (int count = 1;
        count < profile.maxDrawCount() && !space.hints().isLikelyToApply(write);
        count++) {
      write = drawWrite(drawRow(earlierWrites));
    }
    return write;
  }

  /**
   * A quarter of a block's writes are on the row of an earlier one, as in a delete and re-insert.
   */
  private int drawRow(List<Operation.Write> earlierWrites) {
    return !earlierWrites.isEmpty() && random.nextInt(4) == 0
        ? earlierWrites.get(random.nextInt(earlierWrites.size())).row()
        : random.nextInt(model.getRowCount());
  }

  private Operation.Write drawWrite(int row) {
    if (random.nextInt(100) < profile.deletePercent()) {
      return new Operation.Delete(row);
    }
    int choice = random.nextInt(80);
    if (choice < 50) {
      var insert =
          new Operation.Insert(
              row, nextTag++, List.of(drawReference(row, 0), drawReference(row, 1)));
      return drawVariant() ? new Operation.InsertIfAbsent(insert) : insert;
    }
    int slot = random.nextInt(ModelSchema.COLUMNS_PER_TABLE);
    boolean setsId = drawVariant();
    return choice < 75 && !setsId
        ? new Operation.SetReference(row, nextTag++, slot, drawReference(row, slot))
        : new Operation.SetTag(row, nextTag++, setsId);
  }

  private boolean drawVariant() {
    return random.nextInt(100) < profile.variantPercent();
  }

  /** A column without a constraint is nearly always NULL, so that adding one can succeed. */
  private int drawReference(int row, int slot) {
    int column = model.getColumn(row, slot);
    return random.nextInt(200) < (spaces.isConstrained(column) ? 2 * profile.referencePercent() : 1)
        ? drawParent(column)
        : ModelSchema.NO_ROW;
  }

  private int drawParent(int column) {
    return drawRowOfTable(model.parentTables().get(column));
  }

  private int drawRowOfTable(int table) {
    return table * model.rowsPerTable() + random.nextInt(model.rowsPerTable());
  }
}
