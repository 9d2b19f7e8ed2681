package io.kindb.cli;

import io.kindb.backup.archive.BackupException;
import io.kindb.cli.client.CommandException;
import io.kindb.runtime.UnknownFormatException;
import io.kindb.server.process.UsageException;
import java.io.UncheckedIOException;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point. The exit status is 0 on success, 1 on a failure and 2 on invalid arguments. */
@Command(
    name = "kindb",
    description = "A partitioned SQL database that enforces foreign keys across machines.",
    version = "KinDB 0.6.0",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.class,
      NodeCommand.class,
      GatewayCommand.class,
      InitCommand.class,
      BackupCommand.class,
      StatusCommand.class,
      ConfigureCommand.class,
      DecommissionCommand.class,
      RecoverCommand.class,
      CheckCommand.class,
      UndoCommand.class,
      CheckRestartCommand.class,
      ImportCommand.class,
      DumpCommand.class,
      RestoreCommand.class
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Show the version.")
  boolean versionRequested;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine(Class<?>... additionalCommands) {
    // Numbers are formatted into SQL, file names and metrics, which need ASCII digits.
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    var root = new CommandLine(new Main());
    for (Class<?> command : additionalCommands) {
      root.addSubcommand(command);
    }
    return root.setExpandAtFiles(false)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  private static int reportUsageError(CommandLine.ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("error: " + exception.getMessage());
    if (command.getSubcommands().isEmpty()) {
      command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    } else {
      command.usage(command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  /** Prints a stack trace only for an exception that indicates a defect. */
  private static int reportFailure(Exception exception, CommandLine command) throws Exception {
    if (!(exception instanceof CommandException
        || exception instanceof BackupException
        || exception instanceof UncheckedIOException
        || exception instanceof UnknownFormatException
        || exception instanceof IllegalArgumentException)) {
      throw exception;
    }
    command.getErr().println("error: " + exception.getMessage());
    return exception instanceof UsageException
        ? CommandLine.ExitCode.USAGE
        : CommandLine.ExitCode.SOFTWARE;
  }
}
