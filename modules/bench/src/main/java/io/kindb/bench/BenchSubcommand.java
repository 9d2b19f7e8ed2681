package io.kindb.bench;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.kindb.bench.jdbc.Database;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * What the workload commands share. The result goes to standard output and progress to standard
 * error. The exit status is 0 only if the run finished and nothing was wrong.
 */
abstract class BenchSubcommand implements Callable<Integer> {
  /** A command's result. Its record components are the fields of the JSON output. */
  interface Result {
    String formatText();

    boolean hasPassed();
  }

  @Spec @Nullable CommandSpec spec;

  @Mixin ConnectionOptions connectionOptions = new ConnectionOptions();

  @Option(names = "--json", description = "Print the result as one JSON object.")
  boolean json;

  abstract Result runWorkload(Database database) throws SQLException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Result result;
    try {
      result = runWorkload(connectionOptions.createDatabase());
    } catch (SQLException | UncheckedIOException e) {
      getCommandLine().getErr().println("error: " + e.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
    PrintWriter output = getCommandLine().getOut();
    if (json) {
      var mapper =
          new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
      output.println(mapper.writeValueAsString(result));
    } else {
      output.print(result.formatText());
    }
    output.flush();
    return result.hasPassed() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  final CommandLine getCommandLine() {
    return requireNonNull(spec).commandLine();
  }

  final void printProgress(String format, Object... arguments) {
    getCommandLine().getErr().println(String.format(Locale.ROOT, format, arguments));
  }
}
