package io.kindb.bench;

import io.kindb.bench.jdbc.Database;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that say where the system under test is. */
final class ConnectionOptions {
  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:5433",
      description = "SQL addresses. Connections spread over them and fail over among them.")
  List<String> hosts = List.of();

  @Option(names = "--database", description = "Database name.")
  String databaseName = "kindb";

  @Option(names = "--user", description = "User name. The password is read from KINDB_PASSWORD.")
  String user = "kindb";

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "A setting for every connection, such as cascade_wait=20ms.")
  Map<String, String> settings = new LinkedHashMap<>();

  Database createDatabase() {
    List<String> statements =
        settings.entrySet().stream()
            .map(
                entry ->
                    "SET %s = '%s'".formatted(entry.getKey(), entry.getValue().replace("'", "''")))
            .toList();
    String password = System.getenv().getOrDefault("KINDB_PASSWORD", "");
    return new Database(hosts, databaseName, user, password, statements);
  }
}
