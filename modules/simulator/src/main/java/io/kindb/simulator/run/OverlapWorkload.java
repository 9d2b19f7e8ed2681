package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;

/**
 * Races deletes whose descendants overlap. After an acknowledgement without a NOTICE, no row that
 * was a descendant is readable, and no reference to one is left, whichever delete got there first.
 */
final class OverlapWorkload implements Workload {
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final Choices choices;
  private final RunStatistics statistics;
  private int nextGraphId;

  OverlapWorkload(
      SimulatedCluster cluster, FaultInjector faults, Choices choices, RunStatistics statistics) {
    this.cluster = cluster;
    this.faults = faults;
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    // With the prefix, all rows of a graph are in one partition.
    String prefix = choices.drawText("", "", "graph_id, ");
    connection.query(
        """
        CREATE TABLE aliases (graph_id int, id int, PRIMARY KEY (%1$sid));
        CREATE TABLE vertices (
          graph_id int, id int, first_id int, second_id int, nulled_id int, code int,
          PRIMARY KEY (%1$sid), UNIQUE (code),
          FOREIGN KEY (%1$sfirst_id) REFERENCES vertices ON DELETE CASCADE,
          FOREIGN KEY (%1$ssecond_id) REFERENCES vertices ON DELETE CASCADE,
          FOREIGN KEY (%1$ssecond_id) REFERENCES aliases ON DELETE CASCADE,
          FOREIGN KEY (%1$snulled_id) REFERENCES vertices ON DELETE SET NULL (nulled_id))"""
            .formatted(prefix));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(1, 1_500, this::raceDeletes));
  }

  private Promise<Unit> raceDeletes(Client client) {
    var graph = new RowGraph(choices, nextGraphId);
    nextGraphId += RowGraph.MAX_VERTEX_COUNT;
    return client
        .execute(graph.formatInserts())
        .then(
            result -> {
              if (result.isTransientFailure()) {
                return Promise.done();
              }
              result.requireSuccess();
              if (choices.drawChance(10)) {
                faults.scheduleImminentFault();
              }
              var deletes = new ArrayList<Promise<Unit>>();
              for (int remaining = choices.drawNumber(2, 4, 6); remaining > 0; remaining--) {
                deletes.add(
                    client.pause(choices.drawNumber(10, 100, 600)).then(_ -> runDelete(graph)));
              }
              return Promise.all(deletes).map(_ -> Unit.VALUE);
            });
  }

  private Promise<Unit> runDelete(RowGraph graph) {
    SimulatedConnection connection = cluster.connect(choices.drawIndex(cluster.getSqlNodeCount()));
    boolean deletesAliases = choices.drawChance(40);
    String sql = drawStatement(deletesAliases, graph.drawCondition());
    return connection
        .execute(sql)
        .then(
            result -> {
              if (result.isTransientFailure() || !result.requireSuccess().notices().isEmpty()) {
                return Promise.done();
              }
              List<Integer> deletedIds = listIds(result);
              SortedSet<Integer> subtreeIds =
                  graph.computeSubtree(
                      deletesAliases ? graph.listAliasChildren(deletedIds) : deletedIds);
              return subtreeIds.isEmpty()
                  ? Promise.done()
                  : checkAbsence(connection, sql, subtreeIds);
            })
        .andFinally(connection::close);
  }

  /** The blocks expand the delete: wholly, or by one level after a change of the row's keys. */
  private String drawStatement(boolean deletesAliases, String condition) {
    String table = deletesAliases ? "aliases" : "vertices";
    String delete = "DELETE FROM %s WHERE %s RETURNING id".formatted(table, condition);
    return switch (choices.drawIndex(12)) {
      case 0 -> "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; COMMIT".formatted(delete);
      case 1 -> "BEGIN; %s; SELECT id FROM vertices WHERE id = -1; COMMIT".formatted(delete);
      case 2 ->
          "BEGIN; UPDATE vertices SET code = id WHERE %s; %s; COMMIT".formatted(condition, delete);
      default -> delete;
    };
  }

  private Promise<Unit> checkAbsence(
      SimulatedConnection connection, String delete, SortedSet<Integer> subtreeIds) {
    String idList = subtreeIds.toString().replace('[', '(').replace(']', ')');
    return connection
        .execute("SELECT id FROM vertices WHERE id IN %1$s OR nulled_id IN %1$s".formatted(idList))
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                checkInvariant(
                    result.requireSuccess().rows().isEmpty(),
                    "%s was acknowledged, but the rows %s are its descendants or reference one",
                    delete,
                    result.rows());
                statistics.countEvent("statement: DELETE whose descendants were checked");
              }
              return Unit.VALUE;
            });
  }

  private static List<Integer> listIds(SqlResult result) {
    return result.rows().stream()
        .map(row -> ((Number) requireNonNull(row.getFirst())).intValue())
        .toList();
  }
}
