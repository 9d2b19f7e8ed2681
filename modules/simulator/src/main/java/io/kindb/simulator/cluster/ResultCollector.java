package io.kindb.simulator.cluster;

import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.SessionClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects what a session sends for one query at a time. It has no COPY data. */
final class ResultCollector implements SessionClient {
  private final List<List<@Nullable Object>> rows = new ArrayList<>();
  private final List<SqlException> notices = new ArrayList<>();
  private String commandTag = "";
  private int columnCount;

  /** Returns the query's result, and starts over. */
  SqlResult takeResult(@Nullable SqlException error) {
    var result = new SqlResult(List.copyOf(rows), commandTag, List.copyOf(notices), error);
    rows.clear();
    notices.clear();
    commandTag = "";
    return result;
  }

  @Override
  public void beginRows(List<ResultColumn> columns) {
    columnCount = columns.size();
  }

  @Override
  public void sendRow(@Nullable Object[] values) {
    rows.add(Arrays.asList(Arrays.copyOf(values, columnCount)));
  }

  @Override
  public Promise<Unit> awaitWritable() {
    return Promise.done();
  }

  @Override
  public void completeCommand(String tag) {
    commandTag = tag;
  }

  @Override
  public void completeEmptyQuery() {}

  @Override
  public void sendNotice(Severity severity, SqlException notice) {
    notices.add(notice);
  }

  @Override
  public void reportParameter(String name, String value) {}

  @Override
  public void beginCopyIn(int copyColumnCount, boolean binary) {}

  @Override
  public Promise<byte[]> readCopyData() {
    return Promise.of(new byte[0]);
  }

  @Override
  public void beginCopyOut(int copyColumnCount, boolean binary) {}

  @Override
  public void sendCopyData(byte[] line, int length) {}

  @Override
  public void endCopyOut() {}

  @Override
  public void interruptWait(SqlException reason) {}

  /** The session's further queries fail with SQLSTATE 08006. */
  @Override
  public void disconnect(SqlException reason) {}
}
