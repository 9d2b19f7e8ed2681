package io.kindb.cli;

import io.kindb.cli.client.CommandException;
import io.kindb.transaction.audit.AuditReport;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import picocli.CommandLine.Command;

/** {@code kindb check}, which prints the view {@code kindb.check}. */
@Command(
    name = "check",
    description =
        "Audit all databases of a cluster for orphans, missing index entries and diverged replicas."
            + " Exit with 0 only if every replica was compared and there are none.")
final class CheckCommand extends SqlClientCommand {
  @Override
  protected void execute() {
    int violationCount = 0;
    String incompleteReason = null;
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        var _ = startProgressTimer("auditing", statement);
        ResultSet violations = statement.executeQuery("SELECT * FROM kindb.check")) {
      while (violations.next()) {
        if (violations.getString("kind").equals("unchecked_replicas")) {
          incompleteReason = violations.getString("detail");
        } else {
          printLine("%s", formatRow(violations));
          violationCount++;
        }
      }
    } catch (SQLException exception) {
      throw new CommandException(
          "the audit through %s did not finish: %s", host, exception.getMessage());
    }
    if (incompleteReason != null) {
      throw new CommandException(
          "the audit found %s, and is incomplete: %s",
          formatViolationCount(violationCount), incompleteReason);
    }
    if (violationCount > 0) {
      throw new CommandException("the audit found %s", formatViolationCount(violationCount));
    }
    printLine("The cluster is clean.");
  }

  static String formatViolationCount(int listedCount) {
    return (listedCount < AuditReport.MAX_LISTED_FINDINGS
            ? "%d violations"
            : "at least %d violations, and lists no more")
        .formatted(listedCount);
  }

  private static String formatRow(ResultSet row) throws SQLException {
    var fields = new ArrayList<String>();
    for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
      fields.add(row.getMetaData().getColumnLabel(column) + "=" + row.getString(column));
    }
    return String.join(" ", fields);
  }
}
