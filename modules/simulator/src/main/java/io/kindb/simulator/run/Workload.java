package io.kindb.simulator.run;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import java.util.function.Function;

/** Clients on tables of their own, with the checks of their results. A failed check throws. */
interface Workload {
  /** Each of {@code count} clients repeats {@code action}, with random pauses in between. */
  record ClientRole(int count, int maxPauseMillis, Function<Client, Promise<Unit>> action) {}

  /** Called before the first fault. */
  void createTables(SimulatedConnection connection);

  List<ClientRole> listClientRoles();

  /** Called after every statement, transaction and cascade has ended. */
  default void checkFinalState(SimulatedConnection connection) {}
}
