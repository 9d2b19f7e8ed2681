package io.kindb.cli;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The output and argument checks that the commands share. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  protected abstract void execute() throws InterruptedException;

  @Override
  public final Integer call() throws InterruptedException {
    execute();
    return CommandLine.ExitCode.OK;
  }

  final void printLine(String format, Object... arguments) {
    PrintWriter output = getCommandLine().getOut();
    output.println(String.format(Locale.ROOT, format, arguments));
    output.flush();
  }

  /** Writes to standard error, so that standard output holds only results. */
  final void printProgress(String line) {
    PrintWriter output = getCommandLine().getErr();
    output.println(line);
    output.flush();
  }

  /** Reports a usage error unless {@code value} is absent or within the inclusive range. */
  protected final void checkRange(
      String optionName, @Nullable Integer value, int minimum, int maximum) {
    if (value != null && (value < minimum || value > maximum)) {
      throw new CommandLine.ParameterException(
          getCommandLine(),
          "%s must be between %d and %d, but is %d".formatted(optionName, minimum, maximum, value));
    }
  }

  protected final CommandLine getCommandLine() {
    return requireNonNull(spec).commandLine();
  }
}
