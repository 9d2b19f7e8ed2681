package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The memory of a cascade that waits does not grow with the time that it waits. */
class StalledCascadeTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(0, 3, 6);
  private final Simulation simulation = cluster.getSimulation();

  @Test
  void repeatedPollsAndStepsAreNotRetained() throws IllegalAccessException {
    SimulatedConnection connection = cluster.connect(0);
    connection.query(
        "CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON DELETE CASCADE, n int)");
    connection.query(
        "INSERT INTO nodes SELECT n, nullif(n / 2, 0), 0 FROM generate_series(1, 63) n");
    simulation.runFor(1_000);
    // The update of the leaves stays prepared, as if another participant were unavailable.
    simulation.setCallDelay(request -> isOutcomeRequest(request) ? 3_600_000 : 0);
    connection.query("UPDATE nodes SET n = 1 WHERE id >= 32");
    connection.execute("DELETE FROM nodes WHERE id = 1");
    simulation.runFor(20_000);
    long initialCount = countLeaderObjects();

    simulation.runFor(120_000);

    assertThat(cluster.listBacklogs()).anyMatch(backlog -> backlog.tombstoneCount() > 0);
    assertThat(countLeaderObjects()).isLessThan(initialCount * 5 / 4);
  }

  private static boolean isOutcomeRequest(Object request) {
    return request instanceof PartitionRequest.Envelope envelope
        && (envelope.request() instanceof PartitionRequest.Resolve
            || envelope.request() instanceof PartitionRequest.RecoverVote);
  }

  /** Counts the reachable objects and lambdas of the package of the partitions' leaders. */
  private long countLeaderObjects() throws IllegalAccessException {
    Set<Object> reachable = Collections.newSetFromMap(new IdentityHashMap<>());
    var unvisited = new ArrayDeque<Object>(List.of(cluster));
    while (!unvisited.isEmpty()) {
      for (Object referent : listReferents(unvisited.remove())) {
        if (referent != null && reachable.add(referent)) {
          unvisited.add(referent);
        }
      }
    }
    return reachable.stream()
        .filter(
            object -> object.getClass().getPackageName().startsWith("io.kindb.partition.leader"))
        .count();
  }

  private static List<Object> listReferents(Object object) throws IllegalAccessException {
    var referents = new ArrayList<Object>();
    if (object instanceof Object[] array) {
      referents.addAll(Arrays.asList(array));
    } else if (object instanceof Collection<?> collection) {
      referents.addAll(collection);
    } else if (object instanceof Map<?, ?> map) {
      referents.addAll(map.keySet());
      referents.addAll(map.values());
    }
    for (Class<?> type = object.getClass();
        type.getName().startsWith("io.kindb.");
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          referents.add(field.get(object));
        }
      }
    }
    return referents;
  }
}
