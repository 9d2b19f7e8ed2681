package io.kindb.simulator.backup;

import static io.kindb.simulator.backup.BackupFixture.CATCH_UP_MILLIS;
import static io.kindb.simulator.backup.BackupFixture.DAY_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.backup.archive.BackupException;
import io.kindb.simulator.runtime.SimulatedNode;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A wrong wall clock discards no history, selects no wrong rows, and stops no bases. */
class BackupClockTest {
  private static final long YEAR_MILLIS = 365 * DAY_SECONDS * 1_000;

  /** On one node, a step that is shorter than the wrong period cannot be told from a right time. */
  @ParameterizedTest
  @CsvSource({
    "1, 3600",
    "1, -3600",
    "1, 30",
    "1, -30",
    "1, 700000",
    "1, -700000",
    "3, 3600",
    "3, -3600",
    "3, 30",
    "3, -30",
    "3, 4",
    "3, -4",
    "3, 700000"
  })
  void eachTimeRestoresItsRowsOrIsRefused(int nodeCount, long stepSeconds) {
    BackupFixture backup = BackupFixture.start(nodeCount);
    backup.startBackup(7 * DAY_SECONDS);
    SimulatedNode leader = backup.getLeaderMachine();
    var rowCountsByTime = new TreeMap<Instant, Integer>();
    insertRows(backup, 3, rowCountsByTime);
    Instant firstTime = rowCountsByTime.firstKey();
    backup.simulation.runFor(40_000);

    leader.jumpClock(stepSeconds * 1_000);
    insertRows(backup, 7, rowCountsByTime);
    leader.jumpClock(-stepSeconds * 1_000);
    insertRows(backup, 20, rowCountsByTime);
    backup.stopBackup();

    assertThat(backup.countRestoredRows(firstTime)).isEqualTo(1);
    assertThat(backup.countRestoredRows(backup.archive.readIndex().getLatestCut().getTime()))
        .isEqualTo(30);
    rowCountsByTime.forEach(
        (time, rowCount) -> {
          try {
            assertThat(backup.countRestoredRows(time)).as("time=%s", time).isEqualTo(rowCount);
          } catch (BackupException exception) {
            assertThat(exception).hasMessageContaining("the nearest restorable times");
            assertThat(nodeCount == 1 || stepSeconds > 0).as(exception.getMessage()).isTrue();
            assertThat(rowCount < 25 || stepSeconds > 30).as(exception.getMessage()).isTrue();
          }
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "3, 1", "3, -1"})
  void stepOfAllClocksExpiresNothingEarlyAndStopsNoBase(int nodeCount, long yearCount) {
    BackupFixture backup = BackupFixture.start(nodeCount);
    backup.startBackup(120);
    long firstBaseId = backup.archive.readIndex().listBaseIds().getFirst();
    backup.simulation.runFor(70_000);

    for (int direction : List.of(1, -1)) {
      for (int index = 0; index < nodeCount; index++) {
        backup.cluster.getMachine(index).jumpClock(direction * yearCount * YEAR_MILLIS);
      }
      backup.simulation.runFor(CATCH_UP_MILLIS);
    }
    backup.simulation.runFor(40_000);
    List<Long> baseIds = backup.archive.readIndex().listBaseIds();

    assertThat(baseIds).startsWith(firstBaseId);
    backup.simulation.runFor(200_000);
    assertThat(backup.archive.readIndex().listBaseIds())
        .hasSizeGreaterThan(1)
        .doesNotContainAnyElementsOf(baseIds);
  }

  @Test
  void restartWithAWrongClockExpiresNothingAndSelectsNoWrongRows() {
    BackupFixture backup = BackupFixture.start(1);
    backup.startBackup(120);
    var rowCountsByTime = new TreeMap<Instant, Integer>();
    insertRows(backup, 1, rowCountsByTime);
    backup.simulation.runFor(70_000);

    backup.restartNodes(machines -> machines.getFirst().jumpClock(YEAR_MILLIS));
    insertRows(backup, 5, rowCountsByTime);
    backup.cluster.getMachine(0).jumpClock(-YEAR_MILLIS);
    backup.simulation.runFor(CATCH_UP_MILLIS);

    assertThat(backup.countRestoredRows(rowCountsByTime.pollFirstEntry().getKey())).isEqualTo(1);
    rowCountsByTime
        .keySet()
        .forEach(
            time ->
                assertThatThrownBy(() -> backup.selectPoint(time))
                    .hasMessageContaining("the clock was later set back"));
  }

  /** Each time is 1.5 s from both neighboring inserts, which exceeds the clocks' tolerance. */
  private static void insertRows(
      BackupFixture backup, int insertCount, SortedMap<Instant, Integer> rowCountsByTime) {
    for (int index = 0; index < insertCount; index++) {
      int rowCount = backup.insertRow();
      backup.simulation.runFor(1_500);
      rowCountsByTime.put(backup.getTrueTime(), rowCount);
      backup.simulation.runFor(1_500);
    }
  }
}
