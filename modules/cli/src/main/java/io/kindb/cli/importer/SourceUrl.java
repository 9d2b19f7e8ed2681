package io.kindb.cli.importer;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.KeepAliveSocketFactory;
import io.kindb.cli.client.SqlSession;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The address and credentials of the source. No message or {@code toString} holds its password. */
public final class SourceUrl {
  /** The nodes connect with these, so none may name a class. */
  private static final List<String> PARAMETER_NAMES =
      List.of("user", "password", "sslmode", "sslrootcert", "sslcert", "sslkey", "sslpassword");

  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?(?<host>(?:[\\w.-]+|\\[[\\w:.]+])(?::\\d{1,5})?)/(?<database>[^?@/]+)(?:\\?(?<query>.+))?");

  /** Fixes the text form of values, and removes the role's own timeouts. */
  private static final String SETTINGS =
      """
      SET search_path = ''; SET TimeZone = 'UTC'; SET IntervalStyle = postgres; SET bytea_output = hex;
      SET extra_float_digits = 3; SET standard_conforming_strings = on; SET row_security = off;
      SET statement_timeout = 0; SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0;
      SET default_transaction_read_only = off; SET synchronous_commit = local; SET jit = off""";

  private final String text;
  private final String jdbcUrl;
  private final Properties properties = new Properties();

  SourceUrl(String text) {
    this.text = text;
    Matcher matcher = URL.matcher(text);
    if (!matcher.matches()) {
      throw createSyntaxError();
    }
    jdbcUrl =
        "jdbc:postgresql://%s/%s"
            .formatted(
                matcher.group("host"),
                URLEncoder.encode(decodePart(matcher.group("database")), StandardCharsets.UTF_8));
    for (String name : List.of("user", "password")) {
      if (matcher.group(name) != null) {
        properties.setProperty(name, decodePart(matcher.group(name)));
      }
    }
    if (matcher.group("query") != null) {
      Stream.of(matcher.group("query").split("&")).forEach(this::addParameter);
    }
    properties.setProperty("ApplicationName", "kindb import");
    properties.setProperty("loginTimeout", "10");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketFactory", KeepAliveSocketFactory.class.getName());
  }

  /** As in libpq, {@code PGUSER} and {@code PGPASSWORD} supply what {@code text} omits. */
  public static SourceUrl parse(String text, Map<String, String> environment) {
    return new SourceUrl(text)
        .withDefault("user", environment.getOrDefault("PGUSER", System.getProperty("user.name")))
        .withDefault("password", environment.get("PGPASSWORD"));
  }

  private SourceUrl withDefault(String name, @Nullable String value) {
    if (value == null || properties.containsKey(name)) {
      return this;
    }
    return new SourceUrl(
        "%s%s%s=%s"
            .formatted(
                text,
                text.matches("\\w+://[^/]*/.*\\?.*") ? "&" : "?",
                name,
                URLEncoder.encode(value, StandardCharsets.UTF_8).replace("+", "%20")));
  }

  private void addParameter(String parameter) {
    String[] parts = parameter.split("=", 2);
    if (parts.length != 2 || !PARAMETER_NAMES.contains(parts[0])) {
      throw new CommandException(
          "--from accepts only the parameters %s", String.join(", ", PARAMETER_NAMES));
    }
    properties.setProperty(parts[0], decodePart(parts[1]));
  }

  private static String decodePart(String part) {
    try {
      return URLDecoder.decode(part.replace("+", "%2B"), StandardCharsets.UTF_8);
    } catch (IllegalArgumentException _) {
      throw createSyntaxError();
    }
  }

  private static CommandException createSyntaxError() {
    return new CommandException(
        "--from must be postgresql://[USER[:PASSWORD]@]HOST[:PORT]/DATABASE[?NAME=VALUE], with special characters percent-encoded");
  }

  String getTextWithPassword() {
    return text;
  }

  SqlSession openSession() throws SQLException {
    return openSession(properties);
  }

  SqlSession openReplicationSession() throws SQLException {
    var extended = new Properties(properties);
    extended.setProperty("replication", "database");
    extended.setProperty("assumeMinServerVersion", "10");
    extended.setProperty("preferQueryMode", "simple");
    return openSession(extended);
  }

  private SqlSession openSession(Properties sessionProperties) throws SQLException {
    return SqlSession.open(
        MessageSizeLimit.limitConnection(DriverManager.getConnection(jdbcUrl, sessionProperties)),
        SETTINGS);
  }
}
