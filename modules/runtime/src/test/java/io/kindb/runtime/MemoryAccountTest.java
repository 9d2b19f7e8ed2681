package io.kindb.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The node admits 48 MiB of large work, and has a reserve of 16 MiB for small work. */
class MemoryAccountTest {
  private static final int MEBIBYTE = 1 << 20;

  private final MemoryBudget budget = new MemoryBudget(64 * MEBIBYTE);

  @Test
  void manySmallConnectionsAreBoundedByTheCapacity() {
    List<MemoryAccount> accounts = fillWithConnections(MemoryUse.SCANS, 68 << 10);

    assertThat(accounts).hasSize(1_024);
    assertThat(budget.isSmallReserveLow()).isTrue();
    accounts.forEach(MemoryAccount::close);
    assertThat(budget.getFreeBytes()).isEqualTo(48 * MEBIBYTE);
    assertThat(budget.isSmallReserveLow()).isFalse();
  }

  @Test
  void largeWorkLeavesTheReserveToSmallWork() {
    fillWithConnections(MemoryUse.SORTS, 8 * MEBIBYTE);
    budget.createReservation(MemoryClass.PREPARED).forceResize(100 * MEBIBYTE);

    assertThat(fillWithConnections(MemoryUse.SCANS, 128 << 10)).hasSizeGreaterThan(100);
    assertThat(openAccount(MemoryUse.SCANS).tryResize(MemoryAccount.GUARANTEED_BYTES)).isTrue();
  }

  @Test
  void accountsAndPoolsOfOneConnectionShareItsLimit() {
    ConnectionAccount connection = budget.createConnectionAccount(0);
    connection.createReservation(MemoryClass.WRITE_BUFFERS).forceResize(24 * MEBIBYTE);
    connection.openAccount(MemoryUse.SCANS).forceResize(20 * MEBIBYTE);

    assertThat(connection.exceedsLimit(4 * MEBIBYTE)).isFalse();
    assertThat(connection.exceedsLimit(4 * MEBIBYTE + 1)).isTrue();
  }

  @Test
  void idleSessionsLeaveMemoryForStatementsAndForSmallSessions() {
    assertThat(fillWithConnections(MemoryUse.SESSIONS, 4 * MEBIBYTE)).hasSize(6);
    assertThat(fillWithConnections(MemoryUse.SESSIONS, 256 << 10)).hasSize(32);

    assertThat(openAccount(MemoryUse.SCANS).tryResize(20 * MEBIBYTE)).isTrue();
  }

  @Test
  void dumpProceedsWhileOtherWorkFillsTheBudget() {
    fillWithConnections(MemoryUse.SCANS, MEBIBYTE);

    assertThat(fillWithConnections(MemoryUse.DUMPS, 16 * MEBIBYTE)).hasSize(1);
  }

  @Test
  void smallStatementDoesNotTakeTheLockOfTheBudget() throws Exception {
    Runnable statement =
        () -> {
          MemoryAccount account = openAccount(MemoryUse.SCANS);
          assertThat(account.tryResize(64 << 10)).isTrue();
          account.close();
        };
    statement.run();

    synchronized (budget) {
      CompletableFuture.runAsync(statement).get(1, TimeUnit.MINUTES);
    }
  }

  private List<MemoryAccount> fillWithConnections(MemoryUse use, long byteCount) {
    var accounts = new ArrayList<MemoryAccount>();
    for (var account = openAccount(use); account.tryResize(byteCount); account = openAccount(use)) {
      accounts.add(account);
    }
    return accounts;
  }

  private MemoryAccount openAccount(MemoryUse use) {
    return budget.createConnectionAccount(0).openAccount(use);
  }
}
