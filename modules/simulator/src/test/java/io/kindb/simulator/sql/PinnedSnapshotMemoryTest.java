package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryClass;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The old row versions that open snapshots retain are within the memory budget. */
class PinnedSnapshotMemoryTest extends MemoryTestBase {
  @Test
  void countsASharedBeforeImageOnceUntilItsLastSnapshotEnds() {
    other.executeQuery("CREATE TABLE pages (id int PRIMARY KEY, body text)");
    other.executeQuery("INSERT INTO pages VALUES (1, repeat('x', 500000))");
    simulation.runFor(1_000);
    var readers = new ArrayList<RecordingClient>();
    while (readers.size() < 30) {
      var reader = new RecordingClient(simulation, cluster.getSessionFactory(0));
      reader.executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM pages");
      readers.add(reader);
    }
    other.executeQuery("UPDATE pages SET body = ''");
    simulation.runFor(60_000);

    for (RecordingClient reader : readers) {
      assertThat(getSnapshotBytes()).isBetween(500_000L, 1_000_000L);
      assertThat(reader.queryValue("SELECT length(body) FROM pages")).isEqualTo("500000");
      reader.session.close();
      simulation.runFor(100);
    }
    assertThat(getSnapshotBytes()).isZero();
  }

  @Test
  void snapshotsBeyondTheShareFailAndEarlierOnesKeepTheirRows() {
    other.executeQuery("CREATE TABLE files (id int PRIMARY KEY, view_count int, body text)");
    other.executeQuery("INSERT INTO files VALUES (1, 0, repeat('x', 500000))");
    var readers = new ArrayList<RecordingClient>();
    for (int index = 0; index < 40; index++) {
      readers.add(new RecordingClient(simulation, cluster.getSessionFactory(0)));
      readers.getLast().executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM files");
      other.executeQuery("UPDATE files SET view_count = view_count + 1");
      simulation.runFor(1_500);
    }
    simulation.runFor(60_000);

    assertThat(readers.get(5).queryValue("SELECT view_count FROM files")).isEqualTo("5");
    assertFails(
        SqlState.SERIALIZATION_FAILURE,
        () -> readers.getLast().executeQuery("SELECT view_count FROM files"));

    readers.forEach(reader -> reader.session.close());
    client.executeQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT id FROM files");
    other.executeQuery("UPDATE files SET view_count = 0");
    simulation.runFor(60_000);
    assertThat(client.queryValue("SELECT view_count FROM files")).isEqualTo("40");
  }

  private long getSnapshotBytes() {
    return IntStream.range(0, 3)
        .mapToObj(index -> cluster.getMachine(index).getProcess().getMemoryBudget())
        .mapToLong(budget -> budget.getUsage(MemoryClass.SNAPSHOTS).reservedBytes())
        .sum();
  }
}
