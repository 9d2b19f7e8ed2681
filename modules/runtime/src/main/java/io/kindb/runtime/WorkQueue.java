package io.kindb.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A queue of tasks in the order of their deadlines, and then of their submission. */
public final class WorkQueue<T> {
  /** A queued task. */
  public record Entry<T>(WorkPriority priority, long sequenceNumber, T task) {}

  private static final Comparator<Entry<?>> ORDER =
      Comparator.<Entry<?>>comparingLong(entry -> entry.priority.deadlineMillis())
          .thenComparingLong(Entry::sequenceNumber);

  private final PriorityQueue<Entry<T>> entries = new PriorityQueue<>(2, ORDER);
  private long submissionCount;

  public void addTask(WorkPriority priority, T task) {
    entries.add(new Entry<>(priority, submissionCount++, task));
  }

  public Entry<T> getFirst() {
    return entries.element();
  }

  public Entry<T> removeFirst() {
    return entries.remove();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }
}
