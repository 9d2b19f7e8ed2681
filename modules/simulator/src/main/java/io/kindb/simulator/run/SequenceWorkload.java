package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Draws from one sequence through all nodes. No value is returned twice. Without a cache, a value
 * also exceeds every one that was returned before its statement began.
 */
final class SequenceWorkload implements Workload {
  private final Choices choices;
  private final RunStatistics statistics;
  private final int cacheSize;
  private final Set<Long> returnedValues = new HashSet<>();
  private long maxReturnedValue;

  SequenceWorkload(Choices choices, RunStatistics statistics) {
    this.choices = choices;
    this.statistics = statistics;
    cacheSize = choices.drawNumber(1, 1, 1, 5);
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query("CREATE SEQUENCE ticket_ids CACHE " + cacheSize);
    connection.query("CREATE TABLE tickets (id bigint PRIMARY KEY DEFAULT nextval('ticket_ids'))");
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(3, 800, this::drawValues));
  }

  private Promise<Unit> drawValues(Client client) {
    String sql =
        choices.drawText(
            "SELECT nextval('ticket_ids')",
            "SELECT nextval('ticket_ids') FROM generate_series(1, 7)",
            "INSERT INTO tickets DEFAULT VALUES RETURNING id");
    long lowerBound = cacheSize == 1 ? maxReturnedValue : 0;
    return client
        .execute(sql)
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                result.requireSuccess().rows().forEach(row -> checkValue(row, lowerBound));
              }
              return Unit.VALUE;
            });
  }

  private void checkValue(List<@Nullable Object> row, long lowerBound) {
    long value = (Long) requireNonNull(row.getFirst());
    checkInvariant(returnedValues.add(value), "nextval returned value=%d twice", value);
    checkInvariant(value > lowerBound, "nextval returned value=%d after %d", value, lowerBound);
    maxReturnedValue = Math.max(maxReturnedValue, value);
    statistics.countEvent("sequence value checked");
  }
}
