package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import io.kindb.control.ClusterSettings;
import io.kindb.runtime.ClusterFeature;
import io.kindb.server.process.UsageException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb configure}. */
@Command(name = "configure", description = "Change a cluster's settings.")
final class ConfigureCommand extends HostCommand {
  @Option(names = "--replicas", paramLabel = "N", description = "Replicas of each partition.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--moves-per-minute",
      paramLabel = "N",
      description = "Limit on replica moves; 0 suspends them.")
  @Nullable Integer movesPerMinute;

  @Option(
      names = "--dead-node-timeout",
      paramLabel = "SECONDS",
      description = "Silence after which a node's replicas are re-created elsewhere.")
  @Nullable Integer deadNodeTimeoutSeconds;

  @Option(
      names = "--cascade-wait",
      paramLabel = "MILLISECONDS",
      description =
          "How long a DELETE waits for its cascade, on new connections; at most 60000, or -1 for no limit.")
  @Nullable Integer cascadeWaitMillis;

  @Option(
      names = "--slow-statement",
      paramLabel = "MILLISECONDS",
      description = "Duration from which a statement is logged, on new connections; -1 logs none.")
  @Nullable Integer slowStatementMillis;

  @Option(
      names = "--undo-retention",
      paramLabel = "DURATION",
      converter = Arguments.DurationConverter.class,
      description = "How long a delete can be undone, such as 90m; at most 7d. 0 retains no rows.")
  @Nullable Long undoRetentionSeconds;

  @Option(
      names = "--read-leases",
      negatable = true,
      description =
          "Confirm queries by leases: faster, but a gateway whose clock stops can read outdated rows.")
  @Nullable Boolean hasReadLeases;

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--replicas", replicaCount, 1, ClusterSettings.MAX_REPLICA_COUNT);
    checkRange("--moves-per-minute", movesPerMinute, 0, Integer.MAX_VALUE);
    checkRange("--dead-node-timeout", deadNodeTimeoutSeconds, 1, Integer.MAX_VALUE);
    checkRange(
        "--cascade-wait",
        cascadeWaitMillis,
        ClusterSettings.UNLIMITED_CASCADE_WAIT,
        ClusterSettings.MAX_CASCADE_WAIT_MILLIS);
    checkRange("--slow-statement", slowStatementMillis, -1, Integer.MAX_VALUE);
    if (undoRetentionSeconds != null
        && undoRetentionSeconds > ClusterSettings.MAX_UNDO_RETENTION_SECONDS) {
      throw new UsageException("--undo-retention must be at most 7d");
    }
    if (undoRetentionSeconds == null
        && hasReadLeases == null
        && Stream.of(
                replicaCount,
                movesPerMinute,
                deadNodeTimeoutSeconds,
                cascadeWaitMillis,
                slowStatementMillis)
            .allMatch(Objects::isNull)) {
      throw new UsageException("no setting was given; see 'kindb configure --help'");
    }
    try (AdminClient client = openAdminClient()) {
      if (hasReadLeases != null
          && !ClusterFeature.READ_LEASES.isActiveIn(client.fetchStatus().clusterVersion())) {
        throw new CommandException("--read-leases needs a finished upgrade of all nodes");
      }
      client.send(
          new AdminRequest.Configure(
              replicaCount,
              movesPerMinute,
              deadNodeTimeoutSeconds,
              cascadeWaitMillis,
              slowStatementMillis,
              undoRetentionSeconds == null ? null : undoRetentionSeconds.intValue(),
              hasReadLeases));
    }
    printLine("Changed the settings.");
  }
}
