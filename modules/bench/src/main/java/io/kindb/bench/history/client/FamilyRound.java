package io.kindb.bench.history.client;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.model.Exchange;
import io.kindb.bench.history.model.Family;
import io.kindb.bench.history.model.FamilyRequest;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.RowGroup;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Executes requests on one family, and collects their exchanges as one history entry. */
final class FamilyRound {
  private static final int MAX_SETUP_ATTEMPT_COUNT = 5;
  private static final long MAX_START_DELAY_NANOS = 4_000_000;
  private static final long MIN_POLL_DELAY_NANOS = 5_000_000;
  private static final long MAX_POLL_DELAY_NANOS = 250_000_000;

  /** Longer than the cascade deadline, so that a late cascade is observed. */
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** The rows that a cascade reaches last come first. */
  private static final List<RowGroup> LOOKED_UP_GROUPS =
      List.of(RowGroup.COMMENT_0, RowGroup.NOTE_0, RowGroup.TASK_0, RowGroup.PROJECT_0);

  private final ClientPool clients;
  private final Family family;
  private final Collection<Exchange> exchanges = new ConcurrentLinkedQueue<>();

  FamilyRound(ClientPool clients, Family family) {
    this.clients = clients;
    this.family = family;
  }

  /** Inserts the family and, if every insert is acknowledged, races requests against a delete. */
  HistoryEntry.Round executePlan(FamilyPlanner.Plan plan) {
    if (plan.setup().stream().allMatch(this::executeWithRetry)) {
      try (var tasks = new TaskGroup()) {
        plan.racingRequests()
            .forEach(
                request ->
                    tasks.startTask(
                        () -> {
                          executeAfterDelay(request);
                          lookUpRow(FamilyRequest.findWrittenGroup(request));
                        }));
        executeAfterDelay(plan.delete());
        plan.lateRequests().forEach(request -> tasks.startTask(() -> executeRequest(request)));
        tasks.startTask(() -> plan.reinserts().forEach(this::executeRequest));
        tasks.startTask(() -> LOOKED_UP_GROUPS.forEach(this::lookUpRow));
        pollUntilNoOrphan();
      }
    }
    return verifyFamily();
  }

  /** Reads the family until it has no orphan, or until the timeout. */
  HistoryEntry.Round verifyFamily() {
    lookUpRow(LOOKED_UP_GROUPS.get(ThreadLocalRandom.current().nextInt(LOOKED_UP_GROUPS.size())));
    pollUntilNoOrphan();
    return new HistoryEntry.Round(family, List.copyOf(exchanges));
  }

  /** Does nothing unless {@code group} has one row. */
  private void lookUpRow(@Nullable RowGroup group) {
    if (group != null && family.getRowCount(group) == 1) {
      executeRequest(new FamilyRequest.Lookup(group));
    }
  }

  private boolean executeWithRetry(FamilyRequest request) {
    Response response = executeRequest(request);
    for (int attemptCount = 1;
        response.wasRefused() && attemptCount < MAX_SETUP_ATTEMPT_COUNT;
        attemptCount++) {
      LockSupport.parkNanos(MIN_POLL_DELAY_NANOS << attemptCount);
      response = executeRequest(request);
    }
    return response.hasSucceeded();
  }

  private void pollUntilNoOrphan() {
    long startNanos = System.nanoTime();
    long delayNanos = MIN_POLL_DELAY_NANOS;
    while (System.nanoTime() - startNanos < POLL_TIMEOUT_NANOS) {
      Response.Snapshot snapshot =
          executeRequest(new FamilyRequest.Read(ThreadLocalRandom.current().nextInt(4) == 0))
              .snapshot();
      if (snapshot != null && !snapshot.rows().containsOrphan()) {
        return;
      }
      LockSupport.parkNanos(delayNanos);
      delayNanos = Math.min(2 * delayNanos, MAX_POLL_DELAY_NANOS);
    }
  }

  private void executeAfterDelay(FamilyRequest request) {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_START_DELAY_NANOS));
    executeRequest(request);
  }

  private Response executeRequest(FamilyRequest request) {
    Response response =
        clients.executeRequest(
            session -> new FamilyStatements(session, family).executeRequest(request));
    exchanges.add(new Exchange(request, response));
    return response;
  }
}
