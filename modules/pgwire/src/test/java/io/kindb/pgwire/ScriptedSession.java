package io.kindb.pgwire;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.ConnectionSettings;
import io.kindb.sql.session.PortalDescription;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.session.StatementDescription;
import io.kindb.sql.session.TransactionStatus;
import io.kindb.sql.type.IntervalStyle;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * A session with one statement and one portal, which records its operations. The statement {@code
 * fail} fails, {@code wait} runs until it is canceled, {@code stream} sends rows without end, and
 * {@code copy} reads COPY data. Any other returns one row of its parameters.
 */
final class ScriptedSession implements Session {
  final List<String> operations = new ArrayList<>();
  final Map<String, String> startupParameters;
  long streamedRowCount;
  long reservedBytes;
  CancelKey cancelKey;
  TransactionStatus status = TransactionStatus.IDLE;
  ConnectionSettings settings = new ConnectionSettings(0, 0, 60_000, 60, 10, 6);
  private final SessionClient client;
  private final ConnectionAccount account;
  private Promise<Unit> waiting = Promise.done();
  private String sql = "";
  private List<Integer> typeOids = List.of();
  private Object[] parameters = {};
  private short[] resultFormats = {};

  ScriptedSession(
      Map<String, String> startupParameters, SessionClient client, ConnectionAccount account) {
    this.account = account;
    this.startupParameters = startupParameters;
    this.client = client;
    client.reportParameter("server_version", "15.0");
  }

  @Override
  public Promise<Unit> executeQuery(String text) {
    prepare("", text, new int[0]);
    return runStatement();
  }

  @Override
  public Promise<Unit> prepare(String statementName, String text, int[] parameterTypeOids) {
    sql = text;
    typeOids = Arrays.stream(parameterTypeOids).boxed().toList();
    return Promise.done();
  }

  @Override
  public StatementDescription describeStatement(String statementName) {
    return new StatementDescription(typeOids.stream().map(SqlType::fromOid).toList(), getColumns());
  }

  @Override
  public Promise<Unit> confirmDescription(String statementName) {
    return Promise.done();
  }

  @Override
  public Promise<Unit> confirmResultColumns(String statementName) {
    return Promise.done();
  }

  @Override
  public void bind(String portalName, String statementName, Object[] values, short[] formats) {
    parameters = values;
    resultFormats = formats;
  }

  @Override
  public ConnectionAccount getAccount() {
    return account;
  }

  @Override
  public PortalDescription describePortal(String portalName) {
    return new PortalDescription(getColumns(), resultFormats);
  }

  @Override
  public Promise<Boolean> execute(String portalName, int rowLimit, boolean syncFollows) {
    operations.add(syncFollows ? "execute before sync" : "execute");
    return rowLimit > 0 ? Promise.of(true) : runStatement().map(_ -> false);
  }

  @Override
  public Promise<Unit> sync() {
    operations.add("sync");
    return Promise.done();
  }

  @Override
  public void closeStatement(String statementName) {
    operations.add("close statement");
  }

  @Override
  public void closePortal(String portalName) {
    operations.add("close portal");
  }

  @Override
  public void abortTransaction() {
    operations.add("abort");
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return status;
  }

  @Override
  public Promise<Unit> flush() {
    return Promise.done();
  }

  @Override
  public ConnectionSettings getConnectionSettings() {
    return settings;
  }

  @Override
  public long getReservedBytes() {
    return reservedBytes;
  }

  @Override
  public CancelKey createCancelKey(int secret) {
    cancelKey = new CancelKey(1, secret);
    return cancelKey;
  }

  @Override
  public OutputStyle getOutputStyle() {
    return new OutputStyle(ZoneOffset.UTC, IntervalStyle.POSTGRES);
  }

  @Override
  public void cancel() {
    waiting.fail(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
  }

  @Override
  public void close() {
    operations.add("close");
    cancel();
  }

  private List<ResultColumn> getColumns() {
    return typeOids.isEmpty()
        ? null
        : typeOids.stream()
            .map(oid -> new ResultColumn("value", SqlType.fromOid(oid), -1, 0, 0))
            .toList();
  }

  private Promise<Unit> runStatement() {
    Promise<Unit> result =
        switch (sql) {
          case "fail" -> Promise.failed(new SqlException(SqlState.DIVISION_BY_ZERO, "failed"));
          case "wait" -> {
            waiting = new Promise<>();
            yield waiting;
          }
          case "stream" -> streamRows();
          case "copy" -> readCopyData();
          default -> echoParameters();
        };
    return result.map(
        unit -> {
          client.completeCommand("SELECT 1");
          return unit;
        });
  }

  private Promise<Unit> echoParameters() {
    if (!typeOids.isEmpty()) {
      client.beginRows(getColumns());
      client.sendRow(parameters);
    }
    return Promise.done();
  }

  private Promise<Unit> streamRows() {
    client.beginRows(List.of(new ResultColumn("value", SqlType.TEXT, -1, 0, 0)));
    return Promise.repeatWhile(
        () -> {
          streamedRowCount++;
          client.sendRow(new Object[] {"x".repeat(1000)});
          return client.awaitWritable().map(_ -> true);
        });
  }

  private Promise<Unit> readCopyData() {
    client.beginCopyIn(1, false);
    return Promise.repeatWhile(
        () ->
            client
                .readCopyData()
                .map(
                    chunk -> {
                      operations.add("copy " + chunk.length);
                      return chunk.length > 0;
                    }));
  }

  @Override
  public boolean isInsert(String statementName) {
    return false;
  }

  @Override
  public Promise<Unit> executeAhead(String statementName, List<Object[]> parameterRows) {
    throw new AssertionError("statementName=" + statementName + " is no INSERT");
  }
}
