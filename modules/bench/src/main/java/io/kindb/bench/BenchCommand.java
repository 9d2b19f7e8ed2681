package io.kindb.bench;

import picocli.CommandLine.Command;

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
      ContentionCommand.class,
      StressCommand.class,
      DifferentialCommand.class,
      InterleavingsCommand.class
    })
public final class BenchCommand {}
