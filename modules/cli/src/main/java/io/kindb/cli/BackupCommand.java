package io.kindb.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.backup.store.ObjectStores;
import io.kindb.cli.backup.ArchiveVerifier;
import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.runtime.ClusterVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb backup} and its subcommands. */
@Command(
    name = "backup",
    description = "Back a cluster up continuously, to a directory or to S3.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      BackupCommand.Start.class,
      BackupCommand.Stop.class,
      BackupCommand.Status.class,
      BackupCommand.Verify.class
    })
final class BackupCommand {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final String URL_DESCRIPTION =
      "file:///DIRECTORY, which every node must see, or s3://BUCKET/PREFIX.";

  static Archive openArchive(String url) {
    return new Archive(new ObjectStores(), url, new ClusterVersion(ClusterVersion.LATEST));
  }

  static BackupResponse.Status sendCommand(AdminClient client, BackupRequest.Command command)
      throws InterruptedException {
    return (BackupResponse.Status) client.send(command);
  }

  static void printStatus(Subcommand command, BackupResponse.Status status) {
    command.printLine(
        "The backup to %s is %s.",
        String.valueOf(status.url()), status.isRunning() ? "running" : "stopped");
    printRanges(command, status.ranges());
    printRetention(command, status.retentionSeconds());
    if (status.problem() != null) {
      command.printLine("Warning: %s", status.problem());
    }
  }

  private static void printRetention(Subcommand command, long retentionSeconds) {
    if (retentionSeconds != 0) {
      command.printLine("Its retention is %s.", formatDuration(retentionSeconds));
    }
  }

  private static String formatDuration(long seconds) {
    if (seconds % 86_400 == 0) {
      return seconds / 86_400 + "d";
    } else if (seconds % 3_600 == 0) {
      return seconds / 3_600 + "h";
    }
    return seconds % 60 == 0 ? seconds / 60 + "m" : seconds + "s";
  }

  /** Returns whether the backup has a problem that prevents its progress. */
  private static boolean isDelayed(BackupResponse.Status status) {
    return status.problem() != null && !status.isAdvancing();
  }

  private static void printRanges(Subcommand command, List<RestorableRange> ranges) {
    ranges.forEach(range -> command.printLine("Restorable from %s", range));
    if (ranges.isEmpty()) {
      command.printLine("It is not restorable: its first base is incomplete.");
    }
  }

  @Command(
      name = "start",
      description =
          "Start a backup, which the cluster keeps running. Returns when it is restorable.")
  @SuppressWarnings("NullAway.Init")
  static final class Start extends HostCommand {
    private static final Duration PROBLEM_TIMEOUT = Duration.ofSeconds(60);

    @Option(
        names = "--to",
        paramLabel = "URL",
        required = true,
        converter = Arguments.UrlConverter.class,
        description = URL_DESCRIPTION)
    String url;

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        converter = Arguments.DurationConverter.class,
        description =
            "How far back a restore can go. Default: that of the backup at the URL, or 7d for a new one.")
    @Nullable Long retentionSeconds;

    @Option(
        names = "--force",
        description =
            "Continue the backup at the URL although all nodes were copied or moved. Only for a cluster that has replaced the original.")
    boolean isForced;

    @Override
    protected void execute() throws InterruptedException {
      if (retentionSeconds != null && retentionSeconds == 0) {
        throw new CommandLine.ParameterException(getCommandLine(), "--retention must not be 0");
      }
      try (AdminClient client = openAdminClient()) {
        long retention = requireNonNullElse(retentionSeconds, BackupRequest.Start.STORED_RETENTION);
        BackupResponse.Status status =
            sendCommand(client, new BackupRequest.Start(url, retention, isForced));
        // A copy inherits an open range, but the destination may still refuse its next interval.
        for (long progressNanos = System.nanoTime();
            !status.isRangeOpen() || (isForced && isDelayed(status)); ) {
          if (!status.isRunning()) {
            throw new CommandException("the backup was stopped before it was restorable");
          } else if (!isDelayed(status)) {
            progressNanos = System.nanoTime();
          } else if (System.nanoTime() - progressNanos > PROBLEM_TIMEOUT.toNanos()) {
            throw new CommandException(
                "%s; the cluster keeps trying until 'kindb backup stop --force'", status.problem());
          }
          Thread.sleep(POLL_INTERVAL_MILLIS);
          status = sendCommand(client, new BackupRequest.GetStatus());
        }
        printStatus(this, status);
      }
    }
  }

  @Command(
      name = "stop",
      description =
          "Archive the latest writes, and end the backup. It stays restorable. If they cannot be archived, the command fails and the backup continues.")
  static final class Stop extends HostCommand {
    private static final Duration DELAY_TIMEOUT = Duration.ofSeconds(20);

    @Option(
        names = "--force",
        description = "End the backup after 20 s even without the latest writes.")
    boolean isForced;

    @Override
    protected void execute() throws InterruptedException {
      try (AdminClient client = openAdminClient()) {
        BackupResponse.Status status = sendCommand(client, new BackupRequest.Stop());
        if (status.url() == null) {
          throw new CommandException("the cluster has no backup");
        }
        status = awaitStop(command -> sendCommand(client, command), status, DELAY_TIMEOUT);
        String problem = status.problem();
        if (status.isRunning()) {
          status =
              sendCommand(
                  client,
                  isForced ? new BackupRequest.ForceStop() : new BackupRequest.CancelStop());
        }
        printStatus(this, status);
        if (status.isRunning()) {
          throw new CommandException(
              "the latest writes are not archived, so the backup continues: %s. To end it without them, pass --force",
              String.valueOf(problem));
        } else if (status.problem() != null && !isForced) {
          throw new CommandException("%s", status.problem());
        }
      }
    }

    interface CommandSender {
      BackupResponse.Status sendCommand(BackupRequest.Command command) throws InterruptedException;
    }

    /** Returns the last status, which is that of a running backup after {@code timeout}. */
    BackupResponse.Status awaitStop(
        CommandSender sender, BackupResponse.Status firstStatus, Duration timeout)
        throws InterruptedException {
      BackupResponse.Status status = firstStatus;
      for (long progressNanos = System.nanoTime(); status.isRunning(); ) {
        if (!isDelayed(status) && !isForced) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos >= timeout.toNanos()) {
          break;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
        // Another command may have cancelled the stop.
        status =
            sender.sendCommand(
                status.isStopping() ? new BackupRequest.GetStatus() : new BackupRequest.Stop());
      }
      return status;
    }
  }

  @SuppressWarnings("NullAway.Init")
  abstract static class SourceCommand extends Subcommand {
    @Option(
        names = "--from",
        paramLabel = "URL",
        required = true,
        converter = Arguments.UrlConverter.class,
        description = "file:///DIRECTORY or s3://BUCKET/PREFIX.")
    String url;
  }

  @Command(name = "status", description = "Show the times to which a backup can be restored.")
  static final class Status extends SourceCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    protected void execute() {
      ArchiveIndex index = openArchive(url).readIndex();
      index.getLatestCut();
      List<RestorableRange> ranges = index.listRanges();
      if (!json) {
        printRanges(this, ranges);
        printRetention(this, index.retentionSeconds());
        return;
      }
      ObjectNode status = formatRange(ranges.getLast());
      ArrayNode entries = status.putArray("ranges");
      ranges.forEach(range -> entries.add(formatRange(range)));
      printLine("%s", status);
    }

    private static ObjectNode formatRange(RestorableRange range) {
      return JsonNodeFactory.instance
          .objectNode()
          .put("earliest_time", range.earliest().getTime().toString())
          .put("latest_time", range.latest().getTime().toString());
    }
  }

  @Command(
      name = "verify",
      description = "Check that every object of a backup is present and intact.")
  static final class Verify extends SourceCommand {
    @Override
    protected void execute() {
      Archive archive = openArchive(url);
      ArchiveIndex index = archive.readIndex();
      index.getLatestCut();
      var verifier = new ArchiveVerifier(archive);
      var problems = new LinkedHashSet<String>();
      var intactRanges = new ArrayList<RestorableRange>();
      for (ArchiveIndex.Base base : index.listRestorableBases()) {
        List<String> baseProblems = verifier.listProblems(base);
        problems.addAll(baseProblems);
        if (baseProblems.isEmpty()) {
          intactRanges.add(base.range());
        }
      }
      if (!problems.isEmpty()) {
        intactRanges.forEach(range -> printLine("A base and its log are intact from %s", range));
        throw new CommandException("%s", String.join(System.lineSeparator(), problems));
      }
      printLine("All %d objects are intact.", verifier.getObjectCount());
      printRanges(this, index.listRanges());
    }
  }
}
