package io.kindb.cli.importer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.LogSequenceNumber;

/** Compares each table's row count and checksum in two snapshots of the same LSN. */
final class TableComparer implements AutoCloseable {
  private static final int JOB_COUNT = 3;

  /**
   * {@code checksum} is the sum of the hashes of the rows' text, so their order does not matter.
   */
  private record Digest(long rowCount, long checksum) {}

  private final SourceSlot.SourceSnapshot snapshot;
  private final List<SqlSession> targetSessions = new ArrayList<>();

  private TableComparer(SourceSlot.SourceSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Takes both snapshots, and then compares them while {@code follower} continues. */
  static Future<ControlTables.Reply> startComparison(
      ImportSource source, SourceFollower follower, TargetDatabase target)
      throws SQLException, InterruptedException {
    source.checkSchema();
    List<SourceTable> tables = source.listTables();
    var comparer = new TableComparer(source.getSlot().exportSnapshot());
    try {
      follower.followUntil(comparer.snapshot.lsn());
      while (comparer.targetSessions.size() < JOB_COUNT) {
        ControlTables control = target.openControlTables(DatabaseLock.CONTROL_TOKEN);
        comparer.targetSessions.add(control.session());
        control.session().execute("SET retain_catalog = on");
        control.session().execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        control.readHeartbeat(); // The first read takes the snapshot.
      }
    } catch (SQLException | InterruptedException | RuntimeException exception) {
      comparer.close();
      throw exception;
    }
    return Tasks.startTask(
        () -> {
          try (comparer) {
            return comparer.compareTables(tables);
          } catch (SQLException exception) {
            return new ControlTables.Reply(
                false, "the comparison was interrupted: " + exception.getMessage());
          }
        });
  }

  private ControlTables.Reply compareTables(List<SourceTable> tables)
      throws SQLException, InterruptedException {
    var idleSessions = new ArrayBlockingQueue<>(JOB_COUNT, false, targetSessions);
    var tasks = new ArrayList<Callable<Digest>>();
    for (SourceTable table : tables) {
      tasks.add(
          () -> {
            try (SqlSession session = snapshot.openSession()) {
              return computeDigest(session, table);
            }
          });
      tasks.add(
          () -> {
            SqlSession session = idleSessions.take();
            Digest digest = computeDigest(session, table);
            idleSessions.add(session);
            return digest;
          });
    }
    List<Digest> digests = Tasks.runAll(tasks, 2 * JOB_COUNT);
    var differences = new StringBuilder();
    long rowCount = 0;
    for (int index = 0; index < tables.size(); index++) {
      Digest expected = digests.get(2 * index);
      Digest actual = digests.get(2 * index + 1);
      rowCount += expected.rowCount;
      if (!expected.equals(actual)) {
        differences.append(
            "\n  %s: %,d rows with checksum %016x in the source, %,d with %016x in KinDB"
                .formatted(
                    tables.get(index).sqlName(),
                    expected.rowCount,
                    expected.checksum,
                    actual.rowCount,
                    actual.checksum));
      }
    }
    String lsn = LogSequenceNumber.valueOf(snapshot.lsn()).asString();
    return differences.isEmpty()
        ? new ControlTables.Reply(
            true,
            "All %,d rows of %d tables are equal at the source's LSN %s."
                .formatted(rowCount, tables.size(), lsn))
        : new ControlTables.Reply(
            false, "these tables differ at the source's LSN %s:%s".formatted(lsn, differences));
  }

  private static Digest computeDigest(SqlSession session, SourceTable table) throws SQLException {
    CopyOut output =
        session
            .getDriverConnection()
            .getCopyAPI()
            .copyOut("COPY %s TO STDOUT".formatted(table.sqlName()));
    long checksum = 0;
    for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
      checksum += Hashing.xxh3_64().hashBytesToLong(row);
    }
    return new Digest(output.getHandledRowCount(), checksum);
  }

  @Override
  public void close() throws SQLException {
    snapshot.close();
    for (SqlSession session : targetSessions) {
      session.close();
    }
  }
}
