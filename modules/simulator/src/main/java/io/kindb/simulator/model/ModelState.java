package io.kindb.simulator.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The rows and foreign keys at one point of a linearization. Never modified once it is shared. */
record ModelState(List<RowState> rows, List<Action> actions) {
  static ModelState createEmpty(ModelSchema schema, List<Action> actions) {
    return new ModelState(Collections.nCopies(schema.getRowCount(), RowState.ABSENT), actions);
  }

  ModelState copy() {
    return new ModelState(new ArrayList<>(rows), new ArrayList<>(actions));
  }

  /** Returns the state after the cascade of the call {@code callId} is complete. */
  ModelState completeCascade(int callId) {
    return new ModelState(
        rows.stream().map(row -> row.completeCascades(id -> id == callId)).toList(), actions);
  }
}
