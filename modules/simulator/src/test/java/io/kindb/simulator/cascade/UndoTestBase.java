package io.kindb.simulator.cascade;

import io.kindb.control.AdminRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;

/** Finds deletes, and undoes them with a report of one line for each category. */
abstract class UndoTestBase extends TwoClientTestBase {
  UndoTestBase() {}

  UndoTestBase(SimulatedCluster cluster) {
    super(cluster);
  }

  void setRetention(int seconds) {
    simulation.await(cluster.callAdmin(AdminRequest.Configure.setUndoRetention(seconds)));
    simulation.runFor(3_000);
  }

  String findNewestId() {
    return (String)
        client.query("SELECT delete_id FROM kindb.deletes LIMIT 1").getFirst().getFirst();
  }

  List<String> undoDelete(String id, boolean applies) {
    return otherClient
        .query(
            """
            SELECT concat(line ->> 'outcome', ' ', line ->> 'count', ' ', line ->> 'kind', ' ',
              line ->> 'table_name', ': ' || (line ->> 'reason'),
              (SELECT string_agg(' ' || key, '' ORDER BY key) FROM jsonb_array_elements_text(line -> 'keys') key))
            FROM jsonb_array_elements(kindb.undo_delete('%s', %b)) line"""
                .formatted(id, applies))
        .stream()
        .map(row -> (String) row.getFirst())
        .toList();
  }

  List<Object> readTables(List<String> tables) {
    return tables.stream()
        .<Object>map(table -> client.query("SELECT * FROM %s ORDER BY id".formatted(table)))
        .toList();
  }
}
