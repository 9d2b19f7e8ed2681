package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.TransactionState;

/** Generates the next statement of a case from the reference's current state. Not thread-safe. */
final class StatementGenerator {
  /** A table with fewer rows than this mostly gets inserts. */
  private static final int TARGET_ROW_COUNT = 8;

  private static final String SAVEPOINT = "SAVEPOINT before_change";

  private final Choices choices;
  private final String namePrefix;
  private final boolean changesSchema;

  /** The rest of the current migration. */
  private final Queue<TestStatement> pendingStatements = new ArrayDeque<>();

  /** How many migrations of {@link FeatureGenerator} still precede the other statements. */
  private int remainingSetupCount;

  StatementGenerator(Choices choices, String namePrefix, boolean changesSchema) {
    this.choices = choices;
    this.namePrefix = namePrefix;
    this.changesSchema = changesSchema;
    remainingSetupCount = choices.drawElement(List.of(0, 2, 6));
  }

  /**
   * @param transaction the statements since BEGIN; empty outside a transaction
   */
  TestStatement generateStatement(
      DatabaseState database, TransactionState state, List<TestStatement> transaction) {
    if (state == TransactionState.FAILED) {
      discardMigration();
    }
    if (remainingSetupCount > 0 && pendingStatements.isEmpty()) {
      remainingSetupCount--;
      pendingStatements.addAll(
          createFeatureGenerator(database)
              .generateMigration(choices.drawElement(database.schema().listWritableTables())));
    }
    if (!pendingStatements.isEmpty()) {
      return pendingStatements.remove();
    }
    boolean hasSavepoint = transaction.contains(new TestStatement.Control(SAVEPOINT));
    String control =
        switch (state) {
          case IDLE -> choices.drawPercent(changesSchema ? 15 : 6) ? generateBegin() : null;
          case OPEN -> generateTransactionControl(hasSavepoint);
          case FAILED -> generateRecovery(hasSavepoint);
        };
    if (control != null) {
      return new TestStatement.Control(control);
    }
    if (!database.catalog().viewColumns().isEmpty() && choices.drawPercent(5)) {
      return createFeatureGenerator(database).generateViewQuery();
    }
    boolean inTransaction = state != TransactionState.IDLE;
    return changesSchema && choices.drawPercent(inTransaction ? 30 : 1)
        ? startMigration(database, inTransaction)
        : generateDataStatement(database.schema(), database.contents());
  }

  /** Omits the rest of the current migration, whose transaction cannot continue. */
  void discardMigration() {
    pendingStatements.clear();
  }

  private TestStatement startMigration(DatabaseState database, boolean inTransaction) {
    SchemaSpec schema = database.schema();
    // PostgreSQL refuses DDL on a table with pending checks.
    if (inTransaction
        && database.catalog().constraints().stream()
            .anyMatch(constraint -> constraint.sql().contains("DEFERRABLE"))) {
      pendingStatements.add(new TestStatement.Control("SET CONSTRAINTS ALL IMMEDIATE"));
    }
    pendingStatements.addAll(
        new MigrationGenerator(choices, namePrefix, schema, database.catalog(), inTransaction)
            .generateMigration());
    return pendingStatements.remove();
  }

  private FeatureGenerator createFeatureGenerator(DatabaseState database) {
    return new FeatureGenerator(choices, namePrefix, database.schema(), database.catalog());
  }

  private String generateBegin() {
    String repeatableRead = "BEGIN ISOLATION LEVEL REPEATABLE READ";
    // Migration tools use READ COMMITTED.
    return changesSchema && choices.drawPercent(80)
        ? "BEGIN"
        : choices.drawText("BEGIN", "BEGIN", repeatableRead);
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

  private TestStatement generateDataStatement(SchemaSpec schema, Contents contents) {
    var values = new ValueGenerator(choices, schema, contents);
    var writes = new WriteGenerator(choices, schema, values);
    TableSpec table = choices.drawElement(schema.listWritableTables());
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
