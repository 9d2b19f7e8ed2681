package io.kindb.bench.history.model;

/** Whether a response is possible in a state of the model. */
public sealed interface Transition {
  record Accepted(FamilyState state) implements Transition {}

  record Rejected(Guarantee guarantee) implements Transition {}
}
