package io.kindb.cli.importer;

import io.kindb.cli.importer.ControlTables.Position;
import io.kindb.cli.importer.ControlTables.SourceCommit;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves at each connection that the source still has the history that was imported. Without that
 * proof, {@link Cutover} compares all rows. A source that is reverted with its memory keeps its
 * start time, but loses its connections.
 *
 * <p>The slot's confirmed LSN is reverted with the source, so it proves the history below it. The
 * stream is replayed from there to the stored position, and must end with the same commit. The
 * publication's comment proves the history up to the snapshots that the stream has not reached.
 */
final class SourceHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceHistory.class);

  private final ControlTables control;
  private final Position startPosition;
  private final long confirmedLsn;
  private @Nullable SourceCommit replayedCommit;
  private boolean isReplaying = true;

  /** The slot's stream must start at {@code confirmedLsn}. */
  SourceHistory(ControlTables control, long confirmedLsn) throws SQLException {
    this.control = control;
    this.confirmedLsn = confirmedLsn;
    startPosition = control.findPosition().orElseThrow();
    if (control.findLastCommit(startPosition.lsn(), startPosition.changeCount()).isEmpty()) {
      forgetVerification(control, "a node of an earlier release has imported its changes");
      control.setLastCommit(startPosition);
    }
  }

  /** Must precede {@link SourceSlot#recordSnapshot} on the same session of {@code source}. */
  static void checkSnapshots(ImportSource source, ControlTables control) throws SQLException {
    long snapshotLsn = control.readSnapshotLsns().values().stream().reduce(0L, Math::max);
    if (snapshotLsn > control.findPosition().orElseThrow().lsn()
        && snapshotLsn > source.getSlot().readRecordedSnapshotLsn(source.getSession())) {
      forgetVerification(control, "it has no record of the snapshot that was copied");
    }
  }

  Position getStartPosition() {
    return startPosition;
  }

  /** No LSN may be confirmed, and no change applied, while this is true. */
  boolean isReplaying() {
    return isReplaying;
  }

  /** States that {@code commit} has changed an imported table. */
  void addCommit(SourceCommit commit) throws SQLException {
    if (isReplaying) {
      replayedCommit = commit;
      if (commit.lsn() >= startPosition.lsn()) {
        endReplay();
      }
    }
  }

  /** States that the stream has sent all transactions that committed below {@code lsn}. */
  void advanceTo(long lsn) throws SQLException {
    // With a changeCount, the position includes the transaction at its LSN.
    if (isReplaying && lsn >= startPosition.lsn() + Long.signum(startPosition.changeCount())) {
      endReplay();
    }
  }

  private void endReplay() throws SQLException {
    SourceCommit expected = startPosition.lastCommit();
    if (replayedCommit == null
        ? expected.lsn() >= confirmedLsn
        : !replayedCommit.equals(expected)) {
      forgetVerification(
          control, "its stream has %s in place of %s".formatted(replayedCommit, expected));
    }
    isReplaying = false;
  }

  private static void forgetVerification(ControlTables control, String reason) throws SQLException {
    if (control.findVerifiedStartTime().isPresent()) {
      LOGGER.warn(
          "the source of an import may have been restored, so its finish will compare all rows: {}",
          reason);
      control.deleteVerifiedStartTime();
    }
  }
}
