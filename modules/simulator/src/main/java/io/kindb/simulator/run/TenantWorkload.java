package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Creates and deletes subtrees that are too large for the history checker. One transaction inserts
 * a tenant with all its rows, across many partitions, so a tenant is either whole or absent. One
 * client runs this workload.
 */
final class TenantWorkload {
  private enum State {
    PRESENT,
    DELETED,
    /** A statement on the tenant may still take effect. */
    UNKNOWN
  }

  private record Tenant(int id, int projectCount, int taskCount) {
    long getRowCount() {
      return 1L + projectCount + taskCount;
    }
  }

  private static final int IDS_PER_TENANT = 1_000;
  private static final int MAX_PRESENT_COUNT = 4;

  private final RandomGenerator random;
  private final FaultInjector faults;
  private final RunStatistics statistics;
  private final Map<Tenant, State> statesByTenant = new LinkedHashMap<>();

  TenantWorkload(RandomGenerator random, FaultInjector faults, RunStatistics statistics) {
    this.random = random;
    this.faults = faults;
    this.statistics = statistics;
  }

  static List<String> listCreateStatements() {
    return List.of(
        "CREATE TABLE tenants (id bigint PRIMARY KEY)",
        "CREATE TABLE projects (id bigint PRIMARY KEY, tenant_id bigint NOT NULL REFERENCES tenants ON DELETE CASCADE)",
        "CREATE TABLE tasks (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects ON DELETE CASCADE)");
  }

  Promise<Unit> runOperation(Client client) {
    List<Tenant> present =
        statesByTenant.keySet().stream()
            .filter(tenant -> statesByTenant.get(tenant) == State.PRESENT)
            .toList();
    int index = random.nextInt(MAX_PRESENT_COUNT + 1);
    if (index >= present.size()) {
      return createTenant(client);
    }
    return random.nextInt(4) == 0
        ? checkChildren(client, present.get(index))
        : deleteTenant(client, present.get(index));
  }

  /** Must be called after every cascade and transaction has ended. */
  void checkFinalState(SimulatedConnection connection) {
    Map<Long, Long> rowCounts =
        connection
            .query(
                "SELECT id FROM tenants UNION ALL SELECT id FROM projects UNION ALL SELECT id FROM tasks")
            .stream()
            .collect(
                Collectors.groupingBy(
                    row -> (Long) requireNonNull(row.getFirst()) / IDS_PER_TENANT,
                    Collectors.counting()));
    statesByTenant.forEach(
        (tenant, state) -> {
          long rowCount = rowCounts.getOrDefault((long) tenant.id / IDS_PER_TENANT, 0L);
          checkInvariant(
              rowCount == 0
                  ? state != State.PRESENT
                  : rowCount == tenant.getRowCount() && state != State.DELETED,
              "%s in state=%s has rowCount=%d",
              tenant,
              state,
              rowCount);
        });
  }

  private Promise<Unit> createTenant(Client client) {
    var tenant =
        new Tenant(
            (statesByTenant.size() + 1) * IDS_PER_TENANT,
            random.nextInt(1, 12),
            random.nextInt(1, random.nextInt(12) == 0 ? 400 : 40));
    statesByTenant.put(tenant, State.UNKNOWN);
    String sql =
        """
        INSERT INTO tenants VALUES (%1$d);
        INSERT INTO projects SELECT %1$d + n, %1$d FROM generate_series(0, %2$d - 1) n;
        INSERT INTO tasks SELECT %1$d + n, %1$d + n %% %2$d FROM generate_series(0, %3$d - 1) n"""
            .formatted(tenant.id, tenant.projectCount, tenant.taskCount);
    return changeTenant(client, tenant, sql, State.DELETED, State.PRESENT).map(_ -> Unit.VALUE);
  }

  private Promise<Unit> deleteTenant(Client client, Tenant tenant) {
    return changeTenant(
            client,
            tenant,
            "DELETE FROM tenants WHERE id = " + tenant.id,
            State.PRESENT,
            State.DELETED)
        .then(
            result -> {
              if (result.error() != null) {
                return Promise.done();
              }
              checkInvariant(result.getRowCount() == 1, "the delete did not find %s", tenant);
              statistics.addCount("tenant rows deleted", tenant.getRowCount());
              String sql =
                  "SELECT count(*) FROM tasks WHERE id >= %d AND id < %d"
                      .formatted(tenant.id, tenant.id + IDS_PER_TENANT);
              return result.notices().isEmpty() ? checkCount(client, sql, 0) : Promise.done();
            });
  }

  /** Some faults are aimed at these commits and cascades, which random faults rarely interrupt. */
  private Promise<SqlResult> changeTenant(
      Client client, Tenant tenant, String sql, State before, State after) {
    if (random.nextInt(10) == 0) {
      faults.scheduleImminentFault();
    }
    return client
        .execute(sql)
        .map(
            result -> {
              if (result.isTransientFailure()) {
                statesByTenant.put(tenant, result.isOutcomeUnknown() ? State.UNKNOWN : before);
                return result;
              }
              statesByTenant.put(tenant, after);
              return result.requireSuccess();
            });
  }

  /** Reads through both reverse indexes. */
  private static Promise<Unit> checkChildren(Client client, Tenant tenant) {
    return checkCount(
        client,
        "SELECT count(*) FROM projects JOIN tasks ON project_id = projects.id WHERE tenant_id = "
            + tenant.id,
        tenant.taskCount);
  }

  private static Promise<Unit> checkCount(Client client, String sql, long expectedCount) {
    return client
        .executeUntilAnswered(sql)
        .map(
            result -> {
              checkInvariant(
                  result.requireSuccess().rows().equals(List.of(List.of(expectedCount))),
                  "%s returned %s instead of %d",
                  sql,
                  result.rows(),
                  expectedCount);
              return Unit.VALUE;
            });
  }
}
