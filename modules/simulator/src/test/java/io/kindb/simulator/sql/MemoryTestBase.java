package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryClass;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;

/** Sessions on nodes with a budget of 64 MiB, all of which is free once they have closed. */
abstract class MemoryTestBase extends TwoSessionTestBase {
  @AfterEach
  void verifyMemoryIsReturned() {
    client.session.close();
    other.session.close();
    simulation.runFor(1_000);
    for (MemoryClass memoryClass : MemoryClass.values()) {
      assertThat(getReservedBytes(memoryClass)).as("%s", memoryClass).isZero();
    }
  }

  /** Returns the bytes that all classes have reserved on the node of {@link #client}. */
  long getReservedBytes() {
    return Stream.of(MemoryClass.values()).mapToLong(this::getReservedBytes).sum();
  }

  /** Joins {@code format} of the numbers from 1 to {@code count} with commas. */
  static String formatList(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(","));
  }

  private long getReservedBytes(MemoryClass memoryClass) {
    return cluster
        .getMachine(0)
        .getProcess()
        .getMemoryBudget()
        .getUsage(memoryClass)
        .reservedBytes();
  }
}
