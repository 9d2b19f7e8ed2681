package io.kindb.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class LagTrackerTest {
  private final LagTracker tracker = new LagTracker();

  /** The age of the backlog that a new owner finds is unknown, and may be hours. */
  @Test
  void lagIsUnknownUntilTheFirstBacklogIsApplied() throws SQLException {
    assertThat(tracker.findLagMillis()).isNull();
    tracker.recordPosition(/* appliedLsn= */ 10, () -> 1_000);
    tracker.recordPosition(/* appliedLsn= */ 999, () -> 1_000);
    assertThat(tracker.findLagMillis()).isNull();

    tracker.recordPosition(/* appliedLsn= */ 1_000, () -> 1_000);
    assertThat(tracker.findLagMillis()).isNotNegative();
  }
}
