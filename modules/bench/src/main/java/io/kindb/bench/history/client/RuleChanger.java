package io.kindb.bench.history.client;

import io.kindb.bench.history.HistoryEntry;
import io.kindb.bench.history.model.Probe;
import io.kindb.bench.history.model.Response;
import io.kindb.bench.history.model.Rule;
import io.kindb.bench.jdbc.Session;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Changes one rule at a time, and probes all hosts as soon as a change is acknowledged. */
final class RuleChanger {
  private final ClientPool clients;
  private final int hostCount;
  private final Consumer<HistoryEntry> history;
  private final LongSupplier clockMicros;
  private final Map<Rule, Integer> versions = new EnumMap<>(Rule.class);
  private long probeRowId;

  RuleChanger(
      ClientPool clients, int hostCount, Consumer<HistoryEntry> history, LongSupplier clockMicros) {
    this.clients = clients;
    this.hostCount = hostCount;
    this.history = history;
    this.clockMicros = clockMicros;
  }

  void changeRule(Rule rule) {
    int version = versions.getOrDefault(rule, 0) + 1;
    history.accept(new HistoryEntry.RuleProposal(rule, version, clockMicros.getAsLong()));
    Response response = executeSql(rule.formatChange(version));
    history.accept(new HistoryEntry.RuleChange(rule, version, response));
    if (response.hasSucceeded()) {
      versions.put(rule, version);
      probeHosts(rule, version);
    } else {
      // An earlier attempt with an unknown outcome may have installed the version.
      clients.executeRequest(session -> readInstalledVersion(session, rule));
    }
  }

  private void probeHosts(Rule rule, int version) {
    try (var tasks = new TaskGroup()) {
      for (Probe probe : Probe.values()) {
        for (int index = 0; probe.getRule() == rule && index < hostCount; index++) {
          String sql = probe.formatSql(version, ++probeRowId);
          tasks.startTask(
              () -> history.accept(new HistoryEntry.RuleProbe(probe, version, executeSql(sql))));
        }
      }
    }
  }

  private Client.Reply readInstalledVersion(Session session, Rule rule) throws SQLException {
    String prefix = rule.getConstraintPrefix();
    String sql = "SELECT conname FROM pg_constraint WHERE conname LIKE '" + prefix + "%'";
    try (ResultSet result = session.prepareStatement(sql).executeQuery()) {
      while (result.next()) {
        versions.put(rule, Integer.valueOf(result.getString(1).substring(prefix.length())));
      }
    }
    return new Client.Reply(0, null);
  }

  private Response executeSql(String sql) {
    return clients.executeRequest(
        session -> {
          try (Statement statement = session.getConnection().createStatement()) {
            statement.execute(sql);
            return new Client.Reply(0, null);
          }
        });
  }
}
