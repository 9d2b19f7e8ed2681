package io.kindb.simulator.model;

/** One operation in a history, with its outcome. */
record Call(int id, Operation operation, Outcome outcome) {}
