package io.kindb.simulator.sql;

import io.kindb.catalog.DataType;
import java.util.List;

/** What a statement did, in the terms that a script records. */
sealed interface Outcome {
  record Failure(String sqlState) implements Outcome {}

  record Completion(long rowCount) implements Outcome {}

  /** Each row holds its values in text format, or null. */
  record Rows(List<Integer> typeOids, List<List<String>> rows) implements Outcome {
    /** Returns the lines of COPY TO as rows of one column. */
    static Rows ofCopyData(String data) {
      return new Rows(List.of(DataType.TEXT.getOid()), data.lines().map(List::of).toList());
    }
  }
}
