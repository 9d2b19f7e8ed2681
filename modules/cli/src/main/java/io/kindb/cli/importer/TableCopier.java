package io.kindb.cli.importer;

import io.kindb.catalog.SqlState;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.NodeAddress;
import io.kindb.runtime.Unit;
import io.kindb.sql.execution.CopyFrom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * Copies tables from one snapshot, in chunks of pages. This node only relays the bytes: each chunk
 * is parsed and stored by the least busy node, and is repeated on another if that fails.
 */
final class TableCopier {
  private static final int PAGES_PER_CHUNK = 4_096;
  private static final int MESSAGE_BYTES = 128 << 10;
  private static final int JOBS_PER_NODE = 4;

  /** Each job may hold a row of the largest size. */
  private static final int MAX_DEFAULT_JOB_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / MessageSizeLimit.MAX_MESSAGE_BYTES / 4, 1, 48);

  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration FAILED_NODE_DELAY = Duration.ofSeconds(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private record Chunk(SourceTable table, long startPage) {
    /** A table has fewer than 2^32 pages. */
    long getId() {
      return table.oid() << Integer.SIZE | startPage;
    }
  }

  private static final class TargetNode {
    final NodeAddress address;
    final AtomicInteger chunkCount = new AtomicInteger();
    volatile long usableNanos = System.nanoTime();

    TargetNode(String hostAndPort) {
      int colonIndex = hostAndPort.lastIndexOf(':');
      address =
          new NodeAddress(
              hostAndPort.substring(0, colonIndex).replaceAll("[\\[\\]]", ""),
              Integer.parseInt(hostAndPort.substring(colonIndex + 1)));
    }
  }

  private final TargetDatabase target;
  private final ControlTables control;
  private final String token;
  private final SourceSlot.SourceSnapshot snapshot;
  private final Consumer<String> progressListener;
  private final List<TargetNode> nodes;
  private final AtomicLong rowCount = new AtomicLong();
  private final AtomicLong finishedChunkCount = new AtomicLong();

  TableCopier(
      TargetDatabase target,
      ControlTables control,
      String token,
      SourceSlot.SourceSnapshot snapshot,
      Consumer<String> progressListener)
      throws SQLException {
    this.target = target;
    this.control = control;
    this.token = token;
    this.snapshot = snapshot;
    this.progressListener = progressListener;
    nodes =
        control
            .session()
            .queryRows(
                "SELECT address FROM kindb.nodes WHERE NOT gateway",
                row -> new TargetNode(row.getString(1)));
  }

  /** Records each table as soon as it is complete. {@code jobCount} is 0 for the default. */
  void copyTables(ImportSource source, List<SourceTable> tables, int jobCount)
      throws SQLException, InterruptedException {
    var tasks = new ArrayList<Callable<Unit>>();
    for (SourceTable table : tables) {
      long pageCount =
          source
              .getSession()
              .queryLong(
                  "SELECT pg_relation_size(?::oid) / current_setting('block_size')::int",
                  table.oid());
      if (pageCount == 0) {
        control.setSnapshotLsn(table, snapshot.lsn());
      }
      var remainingCount = new AtomicLong(Math.ceilDiv(pageCount, PAGES_PER_CHUNK));
      for (long page = 0; page < pageCount; page += PAGES_PER_CHUNK) {
        var chunk = new Chunk(table, page);
        tasks.add(
            () -> {
              source.checkSchemaIfDue();
              rowCount.addAndGet(
                  runOnNode((session, progressNanos) -> copyChunk(chunk, session, progressNanos)));
              if (remainingCount.decrementAndGet() == 0) {
                runOnNode(
                    (session, _) -> {
                      new ControlTables(session).setSnapshotLsn(table, snapshot.lsn());
                      return Unit.VALUE;
                    });
              }
              progressListener.accept(
                  "%d%% of %d tables, %,d rows"
                      .formatted(
                          100 * finishedChunkCount.incrementAndGet() / tasks.size(),
                          tables.size(),
                          rowCount.get()));
              return Unit.VALUE;
            });
      }
    }
    Tasks.runAll(
        tasks,
        jobCount > 0 ? jobCount : Math.min(MAX_DEFAULT_JOB_COUNT, JOBS_PER_NODE * nodes.size()));
  }

  /** Idempotent work, which sets {@code progressNanos} whenever it advances. */
  private interface NodeTask<T> {
    T runTask(SqlSession session, AtomicLong progressNanos) throws SQLException;
  }

  private <T> T runOnNode(NodeTask<T> task) throws SQLException, InterruptedException {
    while (true) {
      TargetNode node = acquireNode();
      try {
        return runAttempt(node.address, task);
      } catch (SQLException exception) {
        if (!SqlSession.isTransient(exception)
            || SqlSession.getSqlState(exception).equals(SourceSlot.LOST_SNAPSHOT_STATE)) {
          throw exception;
        }
        node.usableNanos = System.nanoTime() + FAILED_NODE_DELAY.toNanos();
        progressListener.accept(
            "repeating a chunk of %s after: %s".formatted(node.address, exception.getMessage()));
      } finally {
        node.chunkCount.decrementAndGet();
      }
      Thread.sleep(RETRY_DELAY);
    }
  }

  private synchronized TargetNode acquireNode() {
    long nowNanos = System.nanoTime();
    TargetNode node =
        Collections.min(
            nodes,
            Comparator.<TargetNode, Boolean>comparing(other -> other.usableNanos - nowNanos > 0)
                .thenComparingInt(other -> other.chunkCount.get())
                .thenComparingLong(other -> other.usableNanos - nowNanos));
    node.chunkCount.incrementAndGet();
    return node;
  }

  private <T> T runAttempt(NodeAddress address, NodeTask<T> task)
      throws SQLException, InterruptedException {
    var progressNanos = new AtomicLong(System.nanoTime());
    Future<T> attempt =
        Tasks.startTask(
            () -> {
              try (SqlSession session =
                  ControlTables.open(target.connect(address), token).session()) {
                return task.runTask(session, progressNanos);
              }
            });
    try {
      while (!attempt.isDone()) {
        if (System.nanoTime() - progressNanos.get() > STALL_TIMEOUT.toNanos()) {
          throw new SQLException(
              "no progress for %d s".formatted(STALL_TIMEOUT.toSeconds()),
              SqlState.CONNECTION_FAILURE.getCode());
        }
        Thread.sleep(20);
      }
      return Tasks.awaitResult(attempt);
    } finally {
      attempt.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private long copyChunk(Chunk chunk, SqlSession session, AtomicLong progressNanos)
      throws SQLException {
    SourceTable table = chunk.table;
    try (SqlSession source = snapshot.openSession()) {
      CopyOut output =
          source
              .getDriverConnection()
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT %s FROM ONLY %s WHERE ctid >= '(%d,0)' AND ctid < '(%d,0)') TO STDOUT"
                      .formatted(
                          table.formatColumnList(),
                          table.sqlName(),
                          chunk.startPage,
                          chunk.startPage + PAGES_PER_CHUNK));
      session.execute("SET %s = '%d'".formatted(CopyFrom.BULK_CHUNK_SETTING, chunk.getId()));
      CopyIn input =
          session
              .getDriverConnection()
              .getCopyAPI()
              .copyIn("COPY %s FROM STDIN".formatted(table.sqlName()));
      var buffer = new ByteWriter(2 * MESSAGE_BYTES);
      for (byte[] row = output.readFromCopy(); row != null; row = output.readFromCopy()) {
        for (int offset = 0; offset < row.length; offset += MESSAGE_BYTES) {
          buffer.writeRaw(row, offset, Math.min(MESSAGE_BYTES, row.length - offset));
          if (buffer.getSize() >= MESSAGE_BYTES) {
            sendBuffer(buffer, input);
            progressNanos.set(System.nanoTime());
          }
        }
      }
      sendBuffer(buffer, input);
      long storedCount = input.endCopy();
      if (storedCount != output.getHandledRowCount()) {
        throw new CommandException(
            "%d rows of %s were stored as %d",
            output.getHandledRowCount(), table.sqlName(), storedCount);
      }
      return storedCount;
    } catch (CommandException exception) {
      throw new CommandException("cannot copy %s: %s", table.sqlName(), exception.getMessage());
    }
  }

  private static void sendBuffer(ByteWriter buffer, CopyIn input) throws SQLException {
    if (buffer.getSize() > 0) {
      input.writeToCopy(buffer.getBuffer(), 0, buffer.getSize());
      buffer.truncate(0);
    }
  }
}
