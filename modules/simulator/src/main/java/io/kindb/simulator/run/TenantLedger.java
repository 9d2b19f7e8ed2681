package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tenants that a run has created, and what clients were told about each. */
final class TenantLedger {
  enum State {
    PRESENT,
    /** Present, with an acknowledged invoice that refuses its delete. */
    INVOICED,
    DELETED,
    /** A statement on the tenant may still take effect. */
    UNKNOWN
  }

  /** The ids of a tenant's projects and tasks count up from its own {@code id}. */
  record Tenant(int id, int projectCount, int taskCount) {
    long getRowCount() {
      return 1L + projectCount + taskCount;
    }

    String formatTaskCountQuery() {
      return "SELECT count(*) FROM tasks WHERE id >= %d AND id < %d"
          .formatted(id, id + IDS_PER_TENANT);
    }
  }

  private record Entry(Tenant tenant, State state) {}

  private static final int IDS_PER_TENANT = 10_000;

  private final Map<Integer, Entry> entriesById = new LinkedHashMap<>();

  int getNextId() {
    return (entriesById.size() + 1) * IDS_PER_TENANT;
  }

  void setState(Tenant tenant, State state) {
    entriesById.put(tenant.id, new Entry(tenant, state));
  }

  List<Tenant> listPresentTenants() {
    return entriesById.values().stream()
        .filter(entry -> entry.state == State.PRESENT)
        .map(Entry::tenant)
        .toList();
  }

  /** Must be called after every cascade and transaction has ended. */
  void checkFinalState(SimulatedConnection connection) {
    var rowCountsById = new HashMap<Long, Long>();
    for (List<@Nullable Object> row :
        connection.query(
            "SELECT id FROM tenants UNION ALL SELECT id FROM projects UNION ALL SELECT id FROM tasks")) {
      long id = (Long) requireNonNull(row.getFirst());
      rowCountsById.merge(id - id % IDS_PER_TENANT, 1L, Long::sum);
    }
    for (Entry entry : entriesById.values()) {
      long rowCount = rowCountsById.getOrDefault((long) entry.tenant.id, 0L);
      boolean isWhole = rowCount == entry.tenant.getRowCount();
      boolean isExpected =
          switch (entry.state) {
            case PRESENT, INVOICED -> isWhole;
            case DELETED -> rowCount == 0;
            case UNKNOWN -> isWhole || rowCount == 0;
          };
      checkInvariant(isExpected, "%s has rowCount=%d", entry, rowCount);
    }
  }
}
