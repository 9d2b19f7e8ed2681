package io.kindb.kvclient;

import static io.kindb.kvclient.StatementQueue.MAX_OVERLOAD_WAIT_MILLIS;
import static io.kindb.kvclient.StatementQueue.MAX_RUNNING_COUNT;
import static io.kindb.kvclient.StatementQueue.OVERLOAD_MILLIS;
import static io.kindb.kvclient.StatementQueue.PERIOD_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatementQueueTest {
  private static final long STATEMENT_MILLIS = 32;
  private static final int CAPACITY_PER_MILLISECOND = (int) (MAX_RUNNING_COUNT / STATEMENT_MILLIS);

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private int queuedRequestCount;
  private int lateAnswersPerPeriod;
  private long lateAnswerCount;
  private final StatementQueue queue =
      new StatementQueue(
          loop,
          new StatementQueue.LeaderQueues() {
            @Override
            public int countQueuedRequests() {
              return queuedRequestCount;
            }

            @Override
            public long countLateAnswers() {
              return lateAnswerCount += lateAnswersPerPeriod;
            }
          });
  private final List<Long> waitTimesMillis = new ArrayList<>();
  private final List<SqlState> errors = new ArrayList<>();

  @Test
  void servesABurstWithoutARefusal() {
    submitStatements(10_000);
    assertThat(waitTimesMillis).hasSize(MAX_RUNNING_COUNT);
    simulation.runFor(OVERLOAD_MILLIS);
    assertThat(waitTimesMillis).hasSize(10_000);
    assertThat(errors).isEmpty();
  }

  @Test
  void admitsAStatementWhileOthersNeverFinish() {
    queuedRequestCount = 2 * MAX_RUNNING_COUNT;
    for (int index = 0; index < 2 * MAX_RUNNING_COUNT; index++) {
      queue.executeStatement(Promise<Unit>::new);
    }
    submitStatements(1);
    simulation.runFor(5 * PERIOD_MILLIS);
    assertThat(waitTimesMillis).hasSize(1);
  }

  @Test
  void statementsKeepCountingWhileLeadersHaveABacklog() {
    queuedRequestCount = MAX_RUNNING_COUNT;
    lateAnswersPerPeriod = 10;
    for (int index = 0; index < MAX_RUNNING_COUNT; index++) {
      queue.executeStatement(Promise<Unit>::new);
    }
    submitStatements(1);
    simulation.runFor(20 * PERIOD_MILLIS);
    assertThat(waitTimesMillis).isEmpty();

    queuedRequestCount = 0;
    simulation.runFor(3 * PERIOD_MILLIS);

    assertThat(waitTimesMillis).hasSize(1);
  }

  @Test
  void refusesOnlyTheExcessOfALastingOverload() {
    offerLoad(2 * CAPACITY_PER_MILLISECOND, OVERLOAD_MILLIS + PERIOD_MILLIS);
    waitTimesMillis.clear();
    errors.clear();
    offerLoad(2 * CAPACITY_PER_MILLISECOND, 1_000);
    assertThat(waitTimesMillis).hasSizeGreaterThan(950 * CAPACITY_PER_MILLISECOND);
    assertThat(waitTimesMillis)
        .allMatch(millis -> millis <= MAX_OVERLOAD_WAIT_MILLIS + STATEMENT_MILLIS);
    assertThat(errors).containsOnly(SqlState.SERIALIZATION_FAILURE);

    simulation.runFor(1_000);
    errors.clear();
    offerLoad(CAPACITY_PER_MILLISECOND / 2, 1_000);
    assertThat(errors).isEmpty();
  }

  private void offerLoad(int countPerMillisecond, long durationMillis) {
    for (long millis = 0; millis < durationMillis; millis++) {
      submitStatements(countPerMillisecond);
      simulation.runFor(1);
    }
  }

  private void submitStatements(int count) {
    long arrivalMillis = loop.getMonotonicMillis();
    for (int index = 0; index < count; index++) {
      queue
          .executeStatement(
              () -> {
                waitTimesMillis.add(loop.getMonotonicMillis() - arrivalMillis);
                return loop.sleep(STATEMENT_MILLIS);
              })
          .onComplete(
              (_, failure) -> {
                if (failure instanceof SqlException error) {
                  errors.add(error.getSqlState());
                }
              });
    }
  }
}
