package io.kindb.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.importer.ImportClient;
import io.kindb.cli.importer.ImportStatus;
import io.kindb.cli.importer.SourceUrl;
import io.kindb.control.stream.ReplicationSlots;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb import}. */
@Command(
    name = "import",
    description = "Copy a live PostgreSQL database, and follow it until the cutover.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ImportCommand.Start.class,
      ImportCommand.Status.class,
      ImportCommand.Verify.class,
      ImportCommand.Finish.class,
      ImportCommand.Abort.class
    })
final class ImportCommand {
  abstract static class ClientCommand extends SqlClientCommand {
    abstract void executeWith(ImportClient client)
        throws SQLException, IOException, InterruptedException;

    @Override
    protected final void execute() throws InterruptedException {
      try (var client = new ImportClient(openConnection(), this::printProgress)) {
        executeWith(client);
      } catch (SQLException | IOException exception) {
        throw new CommandException(
            "%s failed: %s%nA started import continues in the cluster, and this command can be repeated through any node.",
            host, exception.getMessage());
      }
    }
  }

  @Command(
      name = "start",
      description =
          "Copy the source's schema and rows into an empty database, or resume that. Returns when the cluster follows the source.")
  static final class Start extends ClientCommand {
    @Option(
        names = "--from",
        required = true,
        paramLabel = "URL",
        description =
            "postgresql://USER[:PASSWORD]@HOST[:PORT]/DATABASE, which every node must reach. Default password: the variable PGPASSWORD.")
    String url = "";

    @Option(
        names = "--jobs",
        paramLabel = "N",
        description =
            "Connections that copy in parallel. Default: 4 for each node, at most 48, and fewer on small nodes.")
    @Nullable Integer jobCount;

    @Option(
        names = "--skip-unsupported",
        description =
            "Omit what the schema check lists, and store the columns of unsupported types as text.")
    boolean skipsUnsupported;

    @Override
    void executeWith(ImportClient client) throws SQLException, IOException, InterruptedException {
      checkRange("--jobs", jobCount, 1, 1_024);
      client.startImport(
          SourceUrl.parse(url, System.getenv()),
          Objects.requireNonNullElse(jobCount, 0),
          skipsUnsupported);
      printLine(
          "The cluster follows the source. Its tables are read-only until 'kindb import finish'.");
    }
  }

  @Command(name = "status", description = "Show the import's state and lag.")
  static final class Status extends ClientCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean printsJson;

    @Override
    void executeWith(ImportClient client) throws SQLException, IOException, InterruptedException {
      ImportStatus status = client.getStatus();
      printLine(
          "%s",
          printsJson
              ? new ObjectMapper()
                  .createObjectNode()
                  .put("state", status.getStateName())
                  .put("lag_ms", status.lagMillis())
                  .put("detail", status.detail())
                  .put("error", status.error())
              : status.formatLine());
    }
  }

  @Command(
      name = "verify",
      description =
          "Compare all rows of both sides, also while the source is written. Exits with 0 only if they are equal.")
  static final class Verify extends ClientCommand {
    @Override
    void executeWith(ImportClient client) throws SQLException, IOException, InterruptedException {
      printLine("%s", client.verifyImport());
    }
  }

  @Command(
      name = "finish",
      description =
          "After the source's writers have stopped: apply its last changes, set the sequences, and open the tables for writes.")
  static final class Finish extends ClientCommand {
    @Option(
        names = "--reverse-slot",
        paramLabel = "NAME",
        description =
            "Before the first write, create a publication and a slot of this name, from which the source can follow KinDB.")
    @Nullable String reverseSlotName;

    @Override
    void executeWith(ImportClient client) throws SQLException, IOException, InterruptedException {
      if (reverseSlotName != null
          && !ReplicationSlots.SLOT_NAME.matcher(reverseSlotName).matches()) {
        throw new CommandException("--reverse-slot must match %s", ReplicationSlots.SLOT_NAME);
      }
      client.finishImport(reverseSlotName);
      printLine("The import is finished, and the tables accept writes.");
    }
  }

  @Command(name = "abort", description = "Remove the copy, and the source's slot and publication.")
  static final class Abort extends ClientCommand {
    @Override
    void executeWith(ImportClient client) throws SQLException, IOException, InterruptedException {
      client.abortImport();
      printLine("The import is aborted, and the database is empty.");
    }
  }
}
