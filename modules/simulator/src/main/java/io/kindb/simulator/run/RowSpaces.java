package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.simulator.model.Action;
import io.kindb.simulator.model.History;
import io.kindb.simulator.model.Operation;
import io.kindb.simulator.model.Outcome;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The row spaces of a run. A space whose history is costly to check gets no further operations. */
final class RowSpaces {
  private static final int MAX_UNKNOWN_COUNT = 2;

  private final Simulation simulation;
  private final GeneratedSchema schema;
  private final List<Action> actions;
  private final List<RowSpace> allSpaces = new ArrayList<>();
  private final List<RowSpace> activeSpaces = new ArrayList<>();
  private final List<Consumer<Outcome>> openChangeCalls = new ArrayList<>();
  private Operation.@Nullable SetAction openChange;

  RowSpaces(Simulation simulation, GeneratedSchema schema, int activeCount) {
    this.simulation = simulation;
    this.schema = schema;
    actions = new ArrayList<>(schema.initialActions());
    while (activeSpaces.size() < activeCount) {
      activeSpaces.add(createSpace());
    }
  }

  List<RowSpace> getAllSpaces() {
    return allSpaces;
  }

  RowSpace drawSpace() {
    activeSpaces.replaceAll(
        space -> space.history().getUnknownCount() < MAX_UNKNOWN_COUNT ? space : createSpace());
    return activeSpaces.get(simulation.getRandom().nextInt(activeSpaces.size()));
  }

  /** Returns whether the column has a foreign key, or is being given one. */
  boolean isConstrained(int column) {
    return actions.get(column) != Action.NONE
        || (openChange != null && openChange.column() == column);
  }

  /** Records the start of a schema change, which is part of every history. */
  void beginChange(Operation.SetAction change) {
    openChange = change;
    allSpaces.forEach(space -> openChangeCalls.add(space.history().beginCall(change)));
  }

  void finishChange(boolean applied) {
    Operation.SetAction change = requireNonNull(openChange);
    if (applied) {
      actions.set(change.column(), change.action());
    } else {
      checkInvariant(
          actions.get(change.column()) == Action.NONE,
          "%s found an orphan in a column that had a foreign key",
          change);
    }
    openChangeCalls.forEach(
        call -> call.accept(applied ? new Outcome.Applied(false) : new Outcome.Refused()));
    openChangeCalls.clear();
    openChange = null;
  }

  private RowSpace createSpace() {
    var history = new History(schema.model(), actions, simulation::getNowMillis);
    if (openChange != null) {
      openChangeCalls.add(history.beginCall(openChange));
    }
    allSpaces.add(new RowSpace(schema, 100L * allSpaces.size(), history, new RowHints()));
    return allSpaces.getLast();
  }
}
