package io.kindb.simulator.model;

import java.util.List;
import java.util.Set;

/** What a client was told. */
public sealed interface Outcome {
  /** The operation took effect. {@code cascadeComplete} is false if a NOTICE said otherwise. */
  record Applied(boolean cascadeComplete) implements Outcome {}

  record NoRow() implements Outcome {}

  record RowFound(long tag, List<Integer> parents) implements Outcome {}

  record Children(Set<Integer> rows) implements Outcome {}

  record DuplicateKey() implements Outcome {}

  record ForeignKeyViolation() implements Outcome {}

  /** The operation had no effect, for a reason that says nothing about the data. */
  record Refused() implements Outcome {}

  /** The operation may take effect at any later time, or never. */
  record Unknown() implements Outcome {}
}
