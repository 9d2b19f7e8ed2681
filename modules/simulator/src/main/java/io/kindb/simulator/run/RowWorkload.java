package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.HistoryChecker;
import io.kindb.simulator.model.ModelSchema;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Random reads, writes and transactions on the generated schema, recorded for the history checker.
 */
final class RowWorkload implements Workload {
  private static final int CLIENT_COUNT = 6;

  /** A run under faults lasts several seconds, however soon its clients have done enough. */
  private static final int MAX_PAUSE_UNDER_FAULTS_MILLIS = 200;

  private final RandomGenerator random;
  private final WorkloadProfile profile;
  private final GeneratedSchema schema;
  private final ModelSchema model;
  private final RowSpaces spaces;
  private final RunStatistics statistics;
  private final int maxPauseMillis;
  private long nextTag = 1;

  RowWorkload(Scenario scenario, Simulation simulation, RunStatistics statistics) {
    this.statistics = statistics;
    random = simulation.getRandom();
    profile =
        scenario == Scenario.RACES || random.nextBoolean()
            ? WorkloadProfile.drawContendedProfile(random)
            : WorkloadProfile.drawBroadProfile(random);
    schema = GeneratedSchema.generateSchema(random, profile);
    model = schema.model();
    spaces = new RowSpaces(simulation, schema, profile.spaceCount());
    maxPauseMillis =
        scenario != Scenario.RACES ? MAX_PAUSE_UNDER_FAULTS_MILLIS : profile.maxPauseMillis();
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    schema.listCreateStatements().forEach(connection::query);
  }

  @Override
  public List<ClientRole> listClientRoles() {
    var changes = new SchemaChangeWorkload(random, profile, schema, spaces, statistics);
    return List.of(
        new ClientRole(CLIENT_COUNT, maxPauseMillis, this::runOperation),
        new ClientRole(1, 4_000, changes::runChange));
  }

  private Promise<Unit> runOperation(Client client) {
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
    if (operation instanceof Operation.InsertIfAbsent(Operation.Insert insert)
        && random.nextBoolean()) {
      return runUpsert(client, space, insert);
    }
    Consumer<Outcome> call = beginCall(space, operation);
    return client
        .execute(space.formatStatement(operation))
        .map(
            result -> {
              call.accept(recordOutcome(space, operation, result));
              return Unit.VALUE;
            });
  }

  /**
   * ON CONFLICT DO UPDATE is either an insert, or else two calls: one finds the row live, and one
   * updates it. A concurrent delete may delete an ancestor of the row in between, as it may before
   * any update.
   */
  private Promise<Unit> runUpsert(Client client, RowSpace space, Operation.Insert insert) {
    Consumer<Outcome> insertCall = beginCall(space, insert);
    Consumer<Outcome> conflictCall =
        space.history().beginCall(new Operation.InsertIfAbsent(insert));
    Consumer<Outcome> updateCall =
        space.history().beginCall(new Operation.SetTag(insert.row(), insert.tag(), false));
    return client
        .execute(schema.formatUpsert(insert, space.firstKey()))
        .map(
            result -> {
              Outcome outcome = recordOutcome(space, insert, result);
              checkInvariant(
                  !(outcome instanceof Outcome.DuplicateKey || outcome instanceof Outcome.NoRow),
                  "the upsert of %s had the outcome %s",
                  insert,
                  outcome);
              boolean updated =
                  outcome instanceof Outcome.Applied
                      && !result.rows().equals(List.of(List.of(insert.tag())));
              var refused = new Outcome.Refused();
              insertCall.accept(updated ? refused : outcome);
              conflictCall.accept(updated ? new Outcome.NoRow() : refused);
              updateCall.accept(updated || outcome instanceof Outcome.Unknown ? outcome : refused);
              statistics.addCount("statement: ON CONFLICT DO UPDATE", updated ? 1 : 0);
              return Unit.VALUE;
            });
  }

  /** Reads every row after the cascades have ended, which pins the final state. */
  @Override
  public void checkFinalState(SimulatedConnection connection) {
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
      HistoryChecker.checkHistory(space.history());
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
                                      : runBlockWrite(
                                          client,
                                          space,
                                          drawLikelyWrite(space, appliedWrites),
                                          appliedWrites)));
    }
    return lastResult.then(
        result ->
            result.error() == null
                ? commit(client, space, new Operation.Transaction(appliedWrites))
                : client.execute("ROLLBACK").map(_ -> Unit.VALUE));
  }

  private Promise<SqlResult> runUndoneWrite(
      Client client, RowSpace space, List<Operation.Write> appliedWrites) {
    var writes = new ArrayList<>(appliedWrites);
    Operation.Write write =
        random.nextInt(3) == 0
            ? new Operation.Delete(drawParent(random.nextInt(model.parentTables().size())))
            : drawLikelyWrite(space, writes);
    return client
        .execute("SAVEPOINT undone")
        .then(
            savepoint ->
                random.nextInt(4) == 0
                    ? Promise.of(savepoint)
                    : runBlockWrite(client, space, write, writes))
        .then(
            result ->
                result.error() == null && !writes.isEmpty() && random.nextInt(4) != 0
                    ? runFailingQuery(client, space, writes.getLast().row())
                    : Promise.of(result))
        .then(_ -> client.execute("ROLLBACK TO SAVEPOINT undone"));
  }

  /** If the block has deleted {@code parent}, the query abandons the expansion of that cascade. */
  private Promise<SqlResult> runFailingQuery(Client client, RowSpace space, int parent) {
    int[] columns =
        IntStream.range(0, model.parentTables().size())
            .filter(column -> model.parentTables().get(column) == model.getTable(parent))
            .toArray();
    int column = columns.length == 0 ? 0 : columns[random.nextInt(columns.length)];
    String sql = schema.formatFailingQuery(column, parent, space.firstKey());
    statistics.countEvent("statement: query that fails during a read");
    return client.execute(sql);
  }

  /** Until a block has changed a row, its statements must fail as single statements would. */
  private Promise<SqlResult> runBlockWrite(
      Client client, RowSpace space, Operation.Write write, List<Operation.Write> appliedWrites) {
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
