package io.kindb.cli;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlConnections;
import io.kindb.server.process.Secret;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.SslMode;
import org.postgresql.util.PSQLState;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** A command that connects to a node's SQL port, with the TLS options of PostgreSQL's clients. */
abstract class SqlClientCommand extends HostCommand {
  private static final long PROGRESS_INTERVAL_SECONDS = 10;
  private static final String SSL_MODE_NAMES =
      "disable, allow, prefer, require, verify-ca or verify-full";

  @Option(
      names = "--sslmode",
      paramLabel = "MODE",
      defaultValue = "${env:PGSSLMODE}",
      description =
          SSL_MODE_NAMES
              + ". Default: the variable PGSSLMODE, or else verify-full with a root certificate and prefer without.")
  @Nullable String sslModeName;

  @Option(
      names = "--sslrootcert",
      paramLabel = "FILE",
      defaultValue = "${env:PGSSLROOTCERT}",
      description =
          "PEM certificate of the node or of its authority. Default: the variable PGSSLROOTCERT.")
  @Nullable Path rootCertificateFile;

  @Option(
      names = "--database",
      paramLabel = "NAME",
      description = "The database to connect to. Default: ${DEFAULT-VALUE}.")
  String databaseName = DatabaseEntry.DEFAULT.name();

  final Connection openConnection() throws SQLException {
    Secret password = credentialOptions.readCredentials().password();
    try {
      return SqlConnections.connect(
          host, databaseName, password.getValue(), selectSslMode(), rootCertificateFile);
    } catch (SQLException exception) {
      // pgjdbc gives the same SQLSTATE if TLS is required and the node has no certificate.
      if (!password.isSet()
          && PSQLState.CONNECTION_REJECTED.getState().equals(exception.getSQLState())
          && String.valueOf(exception.getMessage()).contains("SCRAM")) {
        throw new CommandException(
            "%s needs a password: set KINDB_PASSWORD or pass --password-file", host);
      }
      throw exception;
    }
  }

  /**
   * Prints that {@code activity} continues every 10 s, with the last notice of {@code statement},
   * until the result is closed.
   */
  final ExecutorService startProgressTimer(String activity, Statement statement) {
    long startNanos = System.nanoTime();
    Runnable report =
        () ->
            printProgress(
                "Still %s after %d s%s"
                    .formatted(
                        activity,
                        TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
                        formatLastNotice(statement)));
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var _ =
        timer.scheduleAtFixedRate(
            report, PROGRESS_INTERVAL_SECONDS, PROGRESS_INTERVAL_SECONDS, TimeUnit.SECONDS);
    return timer;
  }

  /** pgjdbc lets another thread read the notices of a running statement. */
  private static String formatLastNotice(Statement statement) {
    String text = "";
    try {
      for (SQLWarning notice = statement.getWarnings();
          notice != null;
          notice = notice.getNextWarning()) {
        text = ": " + notice.getMessage();
      }
    } catch (SQLException exception) {
      throw new IllegalStateException("the statement was closed before its timer", exception);
    }
    return text;
  }

  /** As in libpq, {@code require} verifies the authority if a root certificate is given. */
  private SslMode selectSslMode() {
    if (sslModeName == null) {
      return rootCertificateFile == null ? SslMode.PREFER : SslMode.VERIFY_FULL;
    }
    SslMode sslMode =
        Arrays.stream(SslMode.values())
            .filter(mode -> mode.value.equals(sslModeName))
            .findFirst()
            .orElseThrow(
                () ->
                    new ParameterException(
                        getCommandLine(),
                        "--sslmode must be %s, but is '%s'"
                            .formatted(SSL_MODE_NAMES, sslModeName)));
    return sslMode == SslMode.REQUIRE && rootCertificateFile != null ? SslMode.VERIFY_CA : sslMode;
  }
}
