package io.kindb.simulator.sql;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.SessionClient;
import io.kindb.sql.session.SessionFactory;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A session with a client that records what it receives. Its calls run the simulation. */
final class RecordingClient implements SessionClient {
  final List<String> commandTags = new ArrayList<>();
  final List<List<String>> rows = new ArrayList<>();
  final List<SqlException> notices = new ArrayList<>();
  final Map<String, String> parameters = new TreeMap<>();
  final Session session;
  SqlException disconnectReason;
  Promise<Unit> writable = Promise.done();
  Promise<byte[]> copyEnd = Promise.of(new byte[0]);

  private final Simulation simulation;
  private final StringBuilder copyOutput = new StringBuilder();
  private List<ResultColumn> columns;
  private boolean copyingOut;
  private String copyInput = "";

  RecordingClient(Simulation simulation, SessionFactory factory) {
    this(simulation, factory, null);
  }

  /** {@code role} is null for an administrator. */
  RecordingClient(Simulation simulation, SessionFactory factory, Role role) {
    this(simulation, factory, role, "kindb");
  }

  RecordingClient(Simulation simulation, SessionFactory factory, Role role, String userName) {
    this(simulation, factory, role, userName, "kindb");
  }

  RecordingClient(
      Simulation simulation,
      SessionFactory factory,
      Role role,
      String userName,
      String databaseName) {
    this.simulation = simulation;
    session = factory.openSession(role, Map.of("user", userName, "database", databaseName), this);
  }

  /** Runs a simple query and returns its rows. */
  List<List<String>> executeQuery(String sql) {
    clearResults("");
    simulation.await(session.executeQuery(sql));
    return List.copyOf(rows);
  }

  /** Returns the first value of the result of a simple query. */
  String queryValue(String sql) {
    return executeQuery(sql).getFirst().getFirst();
  }

  /**
   * Sends Parse, Bind, Execute and Sync, with parameters in text format whose types are inferred.
   */
  Promise<Unit> startExtendedQuery(String statementName, String sql, String... parameterTexts) {
    session.closeStatement(statementName);
    return session
        .prepare(statementName, sql, new int[0])
        .then(_ -> startPreparedQuery(statementName, parameterTexts));
  }

  Promise<Unit> startPreparedQuery(String statementName, String... parameterTexts) {
    return Promise.start(
            () -> {
              List<SqlType> types = session.describeStatement(statementName).parameterTypes();
              var values = new Object[types.size()];
              Arrays.setAll(
                  values,
                  index ->
                      TypeCodec.ofParameter(types.get(index))
                          .parseText(parameterTexts[index], session.getOutputStyle().zone()));
              session.bind("", statementName, values, new short[0]);
              return session.execute("", 0, /* syncFollows= */ true);
            })
        .then(_ -> session.sync());
  }

  void prepare(String statementName, String sql) {
    simulation.await(session.prepare(statementName, sql, new int[0]));
  }

  /** Binds and executes the unnamed portal. */
  void executePrepared(String statementName, boolean syncFollows, Object... values) {
    session.bind("", statementName, values, new short[0]);
    simulation.await(session.execute("", 0, syncFollows));
    if (syncFollows) {
      simulation.await(session.sync());
    }
  }

  void clearResults(String nextCopyInput) {
    commandTags.clear();
    rows.clear();
    notices.clear();
    copyOutput.setLength(0);
    columns = null;
    copyingOut = false;
    copyInput = nextCopyInput;
  }

  /** Returns the outcome of the last statement, which succeeded. */
  Outcome getOutcome() {
    if (copyingOut) {
      return Outcome.Rows.ofCopyData(copyOutput.toString());
    }
    if (columns != null) {
      return new Outcome.Rows(
          columns.stream().map(ResultColumn::typeOid).toList(), List.copyOf(rows));
    }
    return new Outcome.Completion(
        Long.parseLong("0" + commandTags.getLast().replaceFirst("^.*?(\\d*)$", "$1")));
  }

  @Override
  public void beginRows(List<ResultColumn> resultColumns) {
    columns = resultColumns;
  }

  @Override
  public void sendRow(Object[] values) {
    rows.add(
        IntStream.range(0, columns.size())
            .mapToObj(index -> formatValue(columns.get(index), values[index]))
            .toList());
  }

  private String formatValue(ResultColumn column, Object value) {
    return value == null ? null : session.getOutputStyle().formatValue(column.type(), value);
  }

  @Override
  public Promise<Unit> awaitWritable() {
    return writable;
  }

  @Override
  public void completeCommand(String commandTag) {
    commandTags.add(commandTag);
  }

  @Override
  public void completeEmptyQuery() {
    commandTags.add("");
  }

  @Override
  public void sendNotice(Severity severity, SqlException notice) {
    notices.add(notice);
  }

  @Override
  public void reportParameter(String name, String value) {
    parameters.put(name, value);
  }

  @Override
  public void beginCopyIn(int columnCount, boolean binary) {}

  @Override
  public Promise<byte[]> readCopyData() {
    byte[] chunk = copyInput.getBytes(StandardCharsets.UTF_8);
    copyInput = "";
    return chunk.length == 0 ? copyEnd : Promise.of(chunk);
  }

  @Override
  public void beginCopyOut(int columnCount, boolean binary) {
    copyingOut = true;
  }

  @Override
  public void sendCopyData(byte[] line, int length) {
    copyOutput.append(new String(line, 0, length, StandardCharsets.UTF_8));
  }

  @Override
  public void endCopyOut() {}

  @Override
  public void interruptWait(SqlException reason) {
    writable.fail(reason);
  }

  @Override
  public void disconnect(SqlException reason) {
    disconnectReason = reason;
  }
}
