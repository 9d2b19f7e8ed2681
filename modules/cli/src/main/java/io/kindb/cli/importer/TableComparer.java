package io.kindb.cli.importer;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.LogSequenceNumber;

/** Compares each table's row count and checksum with those in a snapshot of the source. */
final class TableComparer implements AutoCloseable {
  private static final int JOB_COUNT = 3;

  /**
   * {@code checksum} is the sum of the hashes of the rows' text, so their order does not matter.
   */
  private record Digest(long rowCount, long checksum) {}

  private final List<SqlSession> targetSessions;

  /** {@link #close} closes {@code targetSessions}. */
  TableComparer(List<SqlSession> targetSessions) {
    this.targetSessions = targetSessions;
  }

  /** Takes a snapshot of {@code target}, which must not be written meanwhile. */
  static TableComparer open(TargetDatabase target) throws SQLException {
    var comparer = new TableComparer(new ArrayList<>());
    try {
      while (comparer.targetSessions.size() < JOB_COUNT) {
        ControlTables control = target.openControlTables(DatabaseLock.CONTROL_TOKEN);
        comparer.targetSessions.add(control.session());
        control.session().execute("SET retain_catalog = on");
        control.session().execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
        control.readHeartbeat(); // The first read takes the snapshot.
      }
      return comparer;
    } catch (SQLException | RuntimeException exception) {
      comparer.close();
      throw exception;
    }
  }

  /** {@code tables} must have only the imported columns. */
  ControlTables.Reply compareTables(SourceSlot.SourceSnapshot snapshot, List<SourceTable> tables)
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
            "\n  %s: %,d rows with checksum %016x in the source, %,d with %016x in KinDB%s"
                .formatted(
                    tables.get(index).sqlName(),
                    expected.rowCount,
                    expected.checksum,
                    actual.rowCount,
                    actual.checksum,
                    tables.get(index).hasGeneratedColumn() && expected.rowCount == actual.rowCount
                        ? ". KinDB computes its generated columns, and a function's result can differ, as with another locale"
                        : ""));
      }
    }
    String moment =
        snapshot.lsn() == 0
            ? ""
            : " at the source's LSN " + LogSequenceNumber.valueOf(snapshot.lsn()).asString();
    return differences.isEmpty()
        ? new ControlTables.Reply(
            true,
            "All %,d rows of %d tables are equal%s.".formatted(rowCount, tables.size(), moment))
        : new ControlTables.Reply(false, "these tables differ%s:%s".formatted(moment, differences));
  }

  private static Digest computeDigest(SqlSession session, SourceTable table) throws SQLException {
    // The COPY of a table omits its generated columns.
    String rows =
        table.hasGeneratedColumn()
            ? table.columns().stream()
                .map(SourceTable.SourceColumn::sqlName)
                .collect(
                    Collectors.joining(", ", "(SELECT ", " FROM ONLY " + table.sqlName() + ")"))
            : table.sqlName();
    CopyOut output =
        session.getDriverConnection().getCopyAPI().copyOut("COPY %s TO STDOUT".formatted(rows));
    long checksum = 0;
    for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
      checksum += Hashing.xxh3_64().hashBytesToLong(row);
    }
    return new Digest(output.getHandledRowCount(), checksum);
  }

  @Override
  public void close() throws SQLException {
    for (SqlSession session : targetSessions) {
      session.close();
    }
  }
}
