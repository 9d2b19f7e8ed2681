package io.kindb.simulator.model;

/** The delete action of a reference column. */
public enum Action {
  /** The column has no foreign key. */
  NONE,
  CASCADE,
  SET_NULL,
  RESTRICT,
  NO_ACTION
}
