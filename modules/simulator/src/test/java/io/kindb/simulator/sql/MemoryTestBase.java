package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryUse;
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
      assertThat(getBudget().getUsage(memoryClass).reservedBytes()).as("%s", memoryClass).isZero();
    }
    for (MemoryUse use : MemoryUse.values()) {
      assertThat(getBudget().getUsage(use).reservedBytes()).as("%s", use).isZero();
    }
  }

  /** Returns the size of all pools and accounts, or 0 if a session's guaranteed size covers it. */
  long getReservedBytes() {
    long byteCount =
        Stream.concat(
                Stream.of(MemoryClass.values()).map(getBudget()::getUsage),
                Stream.of(MemoryUse.values()).map(getBudget()::getUsage))
            .mapToLong(MemoryBudget.Usage::reservedBytes)
            .sum();
    return byteCount <= MemoryAccount.GUARANTEED_BYTES ? 0 : byteCount;
  }

  /** Returns an account of another connection, whose limit is all that the node admits. */
  MemoryAccount openOtherAccount() {
    return getBudget().createConnectionAccount(0).openAccount(MemoryUse.PORTALS);
  }

  /** Joins {@code format} of the numbers from 1 to {@code count} with commas. */
  static String formatList(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(format::formatted)
        .collect(Collectors.joining(","));
  }

  /** Returns the budget of the node of {@link #client}. */
  MemoryBudget getBudget() {
    return cluster.getMachine(0).getProcess().getMemoryBudget();
  }
}
