package io.kindb.runtime;

/** The value of a {@link Promise} that has no result. */
public enum Unit {
  VALUE
}
