package io.kindb.bench.history.model;

import java.util.List;

/** The ON DELETE action of a foreign key. */
public enum DeleteAction {
  CASCADE,
  SET_NULL,
  RESTRICT;

  /** Returns the action of {@link HistoryTable#LINKS} at a version of its {@link Rule}. */
  public static DeleteAction getLinkAction(int version) {
    // The cycle contains each transition between two actions once.
    return List.of(CASCADE, SET_NULL, RESTRICT, CASCADE, RESTRICT, SET_NULL).get(version % 6);
  }

  public String formatSql() {
    return "ON DELETE " + name().replace('_', ' ');
  }
}
