package io.kindb.bench.history.client;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.KeyLayout;
import io.kindb.bench.history.model.Rule;
import io.kindb.bench.jdbc.Database;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts families at a fixed rate beside schema changes and users of mutexes, reads finished
 * families again at random, and reads all of them after the load. At most one round of a family
 * runs at a time.
 */
public final class HistoryWorkload {
  /**
   * @param familyRate families started per second
   * @param width the width of the wide families, one of which starts every second
   */
  public record Settings(Duration duration, int familyRate, int width, int connectionCount) {}

  private static final int MAX_RUNNING_ROUND_COUNT = 256;
  private static final int MUTEX_CLIENT_COUNT = 3 * MutexClient.MUTEX_COUNT;
  private static final int WIDE_LAYOUT_CHOICE_INTERVAL = 5;
  private static final long RULE_CHANGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long FINAL_READ_TIMEOUT_MICROS = TimeUnit.MINUTES.toMicros(10);

  private final Database database;
  private final Settings settings;
  private final Consumer<HistoryEntry> history;
  private final long originNanos = System.nanoTime();
  private final Semaphore roundPermits = new Semaphore(MAX_RUNNING_ROUND_COUNT);

  /** Families without a running round. Only the load thread removes elements. */
  private final List<Family> idleFamilies = Collections.synchronizedList(new ArrayList<>());

  /** Creates a workload that passes its entries to {@code history}, from several threads. */
  public HistoryWorkload(Database database, Settings settings, Consumer<HistoryEntry> history) {
    this.database = database;
    this.settings = settings;
    this.history = history;
  }

  public void runWorkload() throws SQLException {
    HistorySchema.recreateTables(database);
    try (var clients = new ClientPool(database, settings.connectionCount(), this::getClockMicros);
        var mutexClients = new ClientPool(database, MUTEX_CLIENT_COUNT, this::getClockMicros)) {
      long endMicros = getClockMicros() + TimeUnit.MICROSECONDS.convert(settings.duration());
      try (var tasks = new TaskGroup()) {
        tasks.startTask(() -> changeRules(clients, endMicros));
        for (int count = 0; count < MUTEX_CLIENT_COUNT; count++) {
          tasks.startTask(() -> useMutexes(mutexClients, endMicros));
        }
        startFamilies(clients, tasks, endMicros);
      }
      history.accept(new HistoryEntry.LoadEnd(getClockMicros()));
      verifyAllFamilies(clients);
    }
  }

  private void startFamilies(ClientPool clients, TaskGroup tasks, long endMicros) {
    for (long id = 0; getClockMicros() < endMicros; id++) {
      Family family = chooseFamily(id);
      FamilyPlanner.Plan plan = new FamilyPlanner(family, ThreadLocalRandom.current()).createPlan();
      startRound(tasks, () -> new FamilyRound(clients, family).executePlan(plan));
      if (!idleFamilies.isEmpty()) {
        Family finished =
            idleFamilies.remove(ThreadLocalRandom.current().nextInt(idleFamilies.size()));
        startRound(tasks, new FamilyRound(clients, finished)::verifyFamily);
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1) / settings.familyRate());
    }
  }

  /** Most wide families are co-located, because the others write to every partition. */
  private Family chooseFamily(long id) {
    boolean isWide = id % settings.familyRate() == 0;
    KeyLayout layout =
        isWide && id / settings.familyRate() % WIDE_LAYOUT_CHOICE_INTERVAL != 0
            ? KeyLayout.COLOCATED
            : KeyLayout.values()[ThreadLocalRandom.current().nextInt(KeyLayout.values().length)];
    return new Family(id, isWide ? settings.width() : 1, layout);
  }

  private void changeRules(ClientPool clients, long endMicros) {
    var changer = new RuleChanger(clients, database.hosts().size(), history, this::getClockMicros);
    for (int index = 0; getClockMicros() < endMicros; index++) {
      changer.changeRule(Rule.values()[index % Rule.values().length]);
      LockSupport.parkNanos(RULE_CHANGE_DELAY_NANOS);
    }
  }

  private void useMutexes(ClientPool clients, long endMicros) {
    var client = new MutexClient(clients, this::getClockMicros);
    while (getClockMicros() < endMicros) {
      history.accept(client.useMutex());
    }
  }

  private void verifyAllFamilies(ClientPool clients) {
    long endMicros = getClockMicros() + FINAL_READ_TIMEOUT_MICROS;
    try (var tasks = new TaskGroup()) {
      for (Family family : List.copyOf(idleFamilies)) {
        if (getClockMicros() < endMicros) {
          startRound(tasks, new FamilyRound(clients, family)::verifyFamily);
        }
      }
    }
  }

  private void startRound(TaskGroup tasks, Supplier<HistoryEntry.Round> execution) {
    roundPermits.acquireUninterruptibly();
    tasks.startTask(
        () -> {
          try {
            HistoryEntry.Round round = execution.get();
            history.accept(round);
            idleFamilies.add(round.family());
          } finally {
            roundPermits.release();
          }
        });
  }

  private long getClockMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }
}
