package io.kindb.bench.model;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and keeps the first descriptions. Thread-safe. */
public final class ViolationLog {
  private static final int MAX_DESCRIPTION_COUNT = 20;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public synchronized void recordViolation(String description) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(description);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
