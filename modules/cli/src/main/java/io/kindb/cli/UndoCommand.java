package io.kindb.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb undo}, which prints the report of {@code kindb.undo_delete}. */
@Command(
    name = "undo",
    description =
        "Show what undoing a delete would restore and skip. With --apply, do it,"
            + " and exit with 0 only if no row, reference or trigger was skipped.")
final class UndoCommand extends SqlClientCommand {
  @Option(
      names = "--delete",
      paramLabel = "ID",
      required = true,
      description = "A delete_id of the view kindb.deletes.")
  String deleteId = "";

  @Option(names = "--apply", description = "Restore the rows and references.")
  boolean applies;

  @Override
  protected void execute() {
    long restoredCount = 0;
    long skippedCount = 0;
    long triggerCount = 0;
    for (JsonNode line : fetchReport()) {
      long count = line.get("count").asLong();
      String outcome = line.get("outcome").asText();
      restoredCount += outcome.equals("restored") ? count : 0;
      boolean isTrigger = line.get("kind").asText().equals("trigger");
      skippedCount += outcome.equals("skipped") && !isTrigger ? count : 0;
      triggerCount += isTrigger ? count : 0;
      printReportLine(line, outcome, count);
    }
    String triggerNote =
        triggerCount == 0
            ? ""
            : ". The undo is incomplete until you correct what the listed triggers maintain";
    if (!applies) {
      printLine(
          "Nothing was changed. --apply would restore %d rows and references, and skip %d%s.",
          restoredCount, skippedCount, triggerNote);
    } else if (skippedCount > 0 || triggerCount > 0) {
      throw new CommandException(
          "restored %d rows and references, and skipped %d%s",
          restoredCount, skippedCount, triggerNote);
    } else {
      printLine("Restored %d rows and references, and skipped none.", restoredCount);
    }
  }

  private JsonNode fetchReport() {
    try (Connection connection = openConnection();
        PreparedStatement statement =
            connection.prepareStatement("SELECT kindb.undo_delete(?, ?)");
        var _ = startProgressTimer(applies ? "undoing" : "planning", statement)) {
      statement.setString(1, deleteId);
      statement.setBoolean(2, applies);
      try (ResultSet result = statement.executeQuery()) {
        result.next();
        return new ObjectMapper().readTree(result.getString(1));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    } catch (SQLException exception) {
      String sqlState = String.valueOf(exception.getSQLState());
      boolean isTransient = Stream.of("08", "40", "57").anyMatch(sqlState::startsWith);
      throw new CommandException(
          "the undo through %s did not finish: %s%s",
          host,
          exception.getMessage(),
          applies && isTransient ? "\nRepeat the command, through any node, to continue it." : "");
    }
  }

  private void printReportLine(JsonNode line, String outcome, long count) {
    String verb =
        switch (outcome) {
          case "restored" -> applies ? "Restored" : "Would restore";
          case "skipped" -> applies ? "Skipped" : "Would skip";
          default -> "Already restored";
        };
    String schemaName = line.path("schema_name").asText("public");
    printLine(
        "%s %d %s%s of %s%s%s",
        verb,
        count,
        line.get("kind").asText(),
        count == 1 ? "" : "s",
        schemaName.equals("public") ? "" : schemaName + ".",
        line.path("table_name").asText("a former table"),
        line.has("reason") ? ": " + line.get("reason").asText() : "");
    JsonNode keys = line.path("keys");
    keys.forEach(key -> printLine("  %s", key.asText()));
    if (!keys.isEmpty() && keys.size() < count) {
      printLine("  and %d more", count - keys.size());
    }
  }
}
