package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminResponse;
import io.kindb.control.RestartCheck;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb check-restart}. */
@Command(
    name = "check-restart",
    description = "Exit with 0 if it is safe to restart any one node now.")
final class CheckRestartCommand extends HostCommand {
  /** Exceeds the second after which an idle node asks for its leaderships. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(1_200);

  private static final int MAX_WAIT_SECONDS = 86_400;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "Repeat the check for up to this long, until it passes. Default: ${DEFAULT-VALUE}.")
  int waitSeconds;

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--wait", waitSeconds, 0, MAX_WAIT_SECONDS);
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    String reportedBlockers = "";
    try (AdminClient client = openAdminClient()) {
      for (String blockers = describeBlockers(client);
          !blockers.isEmpty();
          blockers = describeBlockers(client)) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new CommandException("it is not safe to restart a node: %s", blockers);
        }
        if (!blockers.equals(reportedBlockers)) {
          reportedBlockers = blockers;
          printProgress("Waiting: " + blockers);
        }
      }
    }
    printLine("It is safe to restart one node.");
  }

  /** The node at {@code --host} may be the one that is restarting. */
  private static String describeBlockers(AdminClient client) throws InterruptedException {
    try {
      AdminResponse.Status previous = client.fetchStatus();
      Thread.sleep(SAMPLE_INTERVAL);
      return String.join("; ", RestartCheck.listBlockers(previous, client.fetchStatus()));
    } catch (CommandException exception) {
      return String.valueOf(exception.getMessage());
    }
  }
}
