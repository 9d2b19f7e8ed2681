package io.kindb.bench;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code kindb bench} command group. */
@Command(
    name = "bench",
    description = "Run workloads through JDBC, against KinDB or PostgreSQL.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      LoadCommand.class,
      MixCommand.class,
      GiantCommand.class,
      GiantSeriesCommand.class,
      HistoryCommand.class,
      DifferentialCommand.class
    })
public final class BenchCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;
}
