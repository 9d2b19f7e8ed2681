package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.run.TenantLedger.State;
import io.kindb.simulator.run.TenantLedger.Tenant;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Creates and deletes subtrees that are too large for the history checker. One transaction inserts
 * a tenant with all its rows, across many partitions, so a tenant is either whole or absent. One
 * client runs this workload.
 */
final class TenantWorkload implements Workload {
  private static final int MAX_PRESENT_COUNT = 3;
  private static final int MAX_RACE_DELAY_MILLIS = 20;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final FaultInjector faults;
  private final TenantLedger ledger = new TenantLedger();
  private final RunStatistics statistics;

  /** Whether all rows of a tenant are in one partition. */
  private final boolean colocated;

  TenantWorkload(SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics) {
    this.cluster = cluster;
    this.faults = faults;
    this.statistics = statistics;
    random = cluster.getSimulation().getRandom();
    colocated = random.nextInt(4) == 0;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    String keyPrefix = colocated ? "tenant_id, " : "";
    List.of(
            "CREATE TABLE tenants (id bigint PRIMARY KEY)",
            """
        CREATE TABLE projects (id bigint, tenant_id bigint NOT NULL REFERENCES tenants ON DELETE CASCADE,
          PRIMARY KEY (%sid))"""
                .formatted(keyPrefix),
            """
        CREATE TABLE tasks (id bigint, tenant_id bigint, project_id bigint NOT NULL, PRIMARY KEY (%1$sid),
          FOREIGN KEY (%1$sproject_id) REFERENCES projects ON DELETE CASCADE)"""
                .formatted(keyPrefix),
            """
        CREATE TABLE invoices (id bigint, tenant_id bigint, task_id bigint NOT NULL, PRIMARY KEY (%1$sid),
          FOREIGN KEY (%1$stask_id) REFERENCES tasks ON DELETE RESTRICT)"""
                .formatted(keyPrefix))
        .forEach(connection::query);
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(1, 1_500, this::runOperation));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    ledger.checkFinalState(connection);
  }

  private Promise<Unit> runOperation(Client client) {
    List<Tenant> present = ledger.listPresentTenants();
    int index = random.nextInt(MAX_PRESENT_COUNT + 1);
    if (index >= present.size()) {
      return createTenant(client);
    }
    Tenant tenant = present.get(index);
    return switch (tenant.taskCount() == 0 ? -1 : random.nextInt(5)) {
      case 0 -> checkChildren(client, tenant);
      case 1 -> raceInvoiceWithDelete(client, tenant);
      default -> deleteTenant(client, tenant);
    };
  }

  private Promise<Unit> createTenant(Client client) {
    var tenant = new Tenant(ledger.getNextId(), random.nextInt(1, 12), drawTaskCount());
    String sql =
        """
        INSERT INTO tenants VALUES (%1$d);
        INSERT INTO projects SELECT %1$d + n, %1$d FROM generate_series(0, %2$d - 1) n;
        INSERT INTO tasks SELECT %1$d + n, %1$d, %1$d + n %% %2$d FROM generate_series(0, %3$d - 1) n"""
            .formatted(tenant.id(), tenant.projectCount(), tenant.taskCount());
    return changeTenant(client, tenant, sql, State.DELETED, State.PRESENT).map(_ -> Unit.VALUE);
  }

  /** The largest co-located tenants are removed with range deletions. */
  private int drawTaskCount() {
    int largeCount = colocated ? 2_500 : 400;
    return random.nextInt(1, random.nextInt(12) == 0 ? largeCount : 40);
  }

  private Promise<Unit> deleteTenant(Client client, Tenant tenant) {
    if (tenant.projectCount() > 0 && random.nextInt(3) == 0) {
      cluster
          .getSimulation()
          .schedule(
              random.nextInt(MAX_RACE_DELAY_MILLIS), () -> deletePendingDeleteProject(tenant));
    }
    return changeTenant(client, tenant, formatDelete(tenant), State.PRESENT, State.DELETED)
        .then(
            result -> {
              if (result.error() != null) {
                return Promise.done();
              }
              checkInvariant(result.getRowCount() == 1, "the delete did not find %s", tenant);
              statistics.addCount("tenant rows deleted", tenant.getRowCount());
              if (result.notices().isEmpty()) {
                return checkCount(client, tenant.formatTaskCountQuery(), 0);
              }
              return random.nextInt(3) == 0 ? reinsertTenant(client, tenant) : Promise.done();
            });
  }

  /** A complete acknowledgement of the tenant's delete must still cover this project's tasks. */
  private void deletePendingDeleteProject(Tenant tenant) {
    SimulatedConnection connection = cluster.connect(random.nextInt(cluster.getSqlNodeCount()));
    connection
        .execute(
            "DELETE FROM projects WHERE tenant_id = %1$d AND id = %2$d AND NOT EXISTS (SELECT 1 FROM tenants WHERE id = %1$d)"
                .formatted(tenant.id(), tenant.id() + random.nextInt(tenant.projectCount())))
        .onValue(
            result -> {
              connection.close();
              if (!result.isTransientFailure()) {
                statistics.addCount(
                    "statement: DELETE of a pending-delete row",
                    result.requireSuccess().getRowCount());
              }
            });
  }

  /** The insert must wait for the cascade (I7). */
  private Promise<Unit> reinsertTenant(Client client, Tenant deleted) {
    String sql = "INSERT INTO tenants VALUES (%d)".formatted(deleted.id());
    return changeTenant(client, new Tenant(deleted.id(), 0, 0), sql, State.DELETED, State.PRESENT)
        .then(
            result ->
                result.error() == null
                    ? checkCount(client, deleted.formatTaskCountQuery(), 0)
                    : Promise.done());
  }

  /**
   * The invoice is three levels below the tenant, so only the ancestor check (I10) orders the two.
   */
  private Promise<Unit> raceInvoiceWithDelete(Client client, Tenant tenant) {
    var invoice = new Promise<SqlResult>();
    cluster
        .getSimulation()
        .schedule(
            random.nextInt(MAX_RACE_DELAY_MILLIS), () -> insertInvoice(tenant).forwardTo(invoice));
    return Promise.all(List.of(client.execute(formatDelete(tenant)), invoice))
        .map(
            results -> {
              for (SqlResult result : results) {
                if (!result.isTransientFailure()
                    && result.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION) {
                  result.requireSuccess();
                }
              }
              boolean isDeleted = results.getFirst().error() == null;
              boolean isInvoiced = results.getLast().error() == null;
              checkInvariant(
                  !(isDeleted && isInvoiced), "%s was both deleted and invoiced", tenant);
              ledger.setState(
                  tenant, isDeleted ? State.DELETED : isInvoiced ? State.INVOICED : State.UNKNOWN);
              return Unit.VALUE;
            });
  }

  private Promise<SqlResult> insertInvoice(Tenant tenant) {
    SimulatedConnection connection = cluster.connect(random.nextInt(cluster.getSqlNodeCount()));
    int taskId = tenant.id() + random.nextInt(tenant.taskCount());
    return connection
        .execute("INSERT INTO invoices VALUES (%1$d, %1$d, %2$d)".formatted(tenant.id(), taskId))
        .andFinally(connection::close);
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
                ledger.setState(tenant, result.isOutcomeUnknown() ? State.UNKNOWN : before);
                return result;
              }
              ledger.setState(tenant, after);
              return result.requireSuccess();
            });
  }

  private static String formatDelete(Tenant tenant) {
    return "DELETE FROM tenants WHERE id = " + tenant.id();
  }

  /** Reads through both reverse indexes. */
  private static Promise<Unit> checkChildren(Client client, Tenant tenant) {
    return checkCount(
        client,
        "SELECT count(*) FROM projects JOIN tasks ON project_id = projects.id AND tasks.tenant_id = projects.tenant_id WHERE projects.tenant_id = "
            + tenant.id(),
        tenant.taskCount());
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
