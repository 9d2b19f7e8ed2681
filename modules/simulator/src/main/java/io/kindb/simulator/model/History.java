package io.kindb.simulator.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The calls that clients made on one independent set of rows, in real-time order. */
public final class History {
  /** The invocation or the return of a call. */
  record Event(int callId, boolean isReturn, long timeMillis) {}

  final ModelSchema schema;
  final List<Action> initialActions;
  final List<Call> calls = new ArrayList<>();
  final List<Event> events = new ArrayList<>();
  private final LongSupplier clockMillis;
  private int unknownCount;

  /** The rows are all absent at first. {@code clockMillis} only annotates failure reports. */
  public History(ModelSchema schema, List<Action> initialActions, LongSupplier clockMillis) {
    this.schema = schema;
    this.initialActions = List.copyOf(initialActions);
    this.clockMillis = clockMillis;
  }

  /** Records an invocation, and returns the function that records its outcome. */
  public Consumer<Outcome> beginCall(Operation operation) {
    int id = calls.size();
    calls.add(new Call(id, operation, new Outcome.Unknown()));
    events.add(new Event(id, false, clockMillis.getAsLong()));
    return outcome -> {
      if (outcome instanceof Outcome.Unknown) {
        unknownCount++;
      } else {
        calls.set(id, new Call(id, operation, outcome));
        events.add(new Event(id, true, clockMillis.getAsLong()));
      }
    };
  }

  /** Each unknown outcome can double the checker's work. */
  public int getUnknownCount() {
    return unknownCount;
  }
}
