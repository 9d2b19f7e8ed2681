package io.kindb.tools;

import io.kindb.cli.Main;
import io.kindb.cli.Subcommand;
import io.kindb.cli.client.CommandException;
import io.kindb.runtime.NodeAddress;
import io.kindb.tools.demo.Demo;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb demo}. */
@Command(
    name = "demo",
    description =
        "Serve a project tracker's traffic on a temporary cluster while constraints change, a node joins,"
            + " a giant workspace is deleted, and a node and a gateway are killed. Check every answer.",
    showDefaultValues = true)
final class DemoCommand extends Subcommand {
  private static final int RATE_PER_PROCESSOR = 40;
  private static final int MAX_DEFAULT_RATE = 1000;

  @Option(names = "--port", description = "SQL port of the first of six nodes and two gateways.")
  int basePort = 9433;

  @Option(names = "--rows", description = "Expected rows of the ordinary workspaces.")
  int rowCount = 50_000;

  @Option(names = "--descendants", description = "Rows below the giant workspace.")
  int descendantCount = 500_000;

  @Option(
      names = "--rate",
      description = "Requests per second. The default depends on the processor count.")
  int rate =
      Math.min(RATE_PER_PROCESSOR * Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_RATE);

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--port", basePort, 1, 62_000);
    checkRange("--rows", rowCount, 1000, 100_000_000);
    checkRange("--descendants", descendantCount, 10, 10_000_000);
    checkRange("--rate", rate, 1, 1_000_000);
    var settings = new Demo.Settings(basePort, rowCount, descendantCount, rate);
    try {
      new Demo(settings, getCommandLine().getOut(), this::checkCluster).run();
    } catch (IOException exception) {
      throw new CommandException("cannot create a temporary directory: %s", exception);
    }
  }

  private boolean checkCluster(NodeAddress host) {
    CommandLine root =
        Main.createCommandLine()
            .setOut(getCommandLine().getOut())
            .setErr(getCommandLine().getErr());
    return root.execute("check", "--host", host.toString()) == CommandLine.ExitCode.OK;
  }
}
