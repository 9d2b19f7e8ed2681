package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/** Generates the next statement of a case from the reference's current state. */
record StatementGenerator(Choices choices, SchemaSpec schema) {
  /** A table with fewer rows than this mostly gets inserts. */
  private static final int TARGET_ROW_COUNT = 8;

  private static final String SAVEPOINT = "SAVEPOINT before_change";

  /**
   * @param transaction the statements since BEGIN; empty outside a transaction
   */
  TestStatement generateStatement(
      Contents contents, TransactionState state, List<TestStatement> transaction) {
    boolean hasSavepoint = transaction.contains(new TestStatement.Control(SAVEPOINT));
    String control =
        switch (state) {
          case IDLE -> choices.drawPercent(6) ? generateBegin() : null;
          case OPEN -> generateTransactionControl(hasSavepoint);
          case FAILED -> generateRecovery(hasSavepoint);
        };
    return control != null ? new TestStatement.Control(control) : generateDataStatement(contents);
  }

  private String generateBegin() {
    return choices.drawText("BEGIN", "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ");
  }

  private @Nullable String generateTransactionControl(boolean hasSavepoint) {
    if (choices.drawPercent(15)) {
      return choices.drawText("COMMIT", "COMMIT", "COMMIT", "ROLLBACK");
    }
    if (choices.drawPercent(3)) {
      return "SET CONSTRAINTS ALL " + choices.drawText("DEFERRED", "DEFERRED", "IMMEDIATE");
    }
    if (!hasSavepoint) {
      return choices.drawPercent(30) ? SAVEPOINT : null;
    }
    return choices.drawPercent(15)
        ? choices.drawText("", "", "RELEASE ", "ROLLBACK TO ") + SAVEPOINT
        : null;
  }

  private @Nullable String generateRecovery(boolean hasSavepoint) {
    if (choices.drawPercent(5)) {
      return null;
    }
    return hasSavepoint && choices.drawPercent(80)
        ? "ROLLBACK TO " + SAVEPOINT
        : choices.drawText("ROLLBACK", "COMMIT");
  }

  private TestStatement generateDataStatement(Contents contents) {
    var values = new ValueGenerator(choices, schema, contents);
    var writes = new WriteGenerator(choices, schema, values);
    TableSpec table = choices.drawElement(schema.tables());
    if (choices.drawPercent(contents.getRows(table.name()).size() < TARGET_ROW_COUNT ? 70 : 15)) {
      return writes.generateInsert(table);
    }
    return switch (choices.drawInteger(0, 2)) {
      case 0 -> writes.generateUpdate(table);
      case 1 -> writes.generateDelete(table);
      default -> new QueryGenerator(choices, schema, values).generateQuery(table);
    };
  }
}
