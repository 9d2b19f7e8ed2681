package io.kindb.bench.differential;

import io.kindb.bench.comparison.Outcome;
import io.kindb.bench.comparison.ResultRow;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.postgresql.core.TransactionState;

/**
 * Tests on the reference whether the documented cause of a schema change's 0A000 is present. The
 * subject's message only selects the test. It runs before the statement, and undoes all that it
 * does.
 *
 * @param idleReference a second connection, which sees the committed constraints
 * @param hasQueried whether the open transaction has run a statement or a comparison on the subject
 */
record RefusalProbe(
    TestConnection reference, TestConnection idleReference, String namePrefix, boolean hasQueried) {
  private static final String FEATURE_NOT_SUPPORTED = "0A000";

  /** The foreign keys between types that are neither both integers nor both unpadded strings. */
  private static final String MIXED_KEYS =
      """
      SELECT 1 FROM pg_constraint, unnest(conkey, confkey) pair (child, parent),
        LATERAL (SELECT array_agg(atttypid::regtype::text) FROM pg_attribute
          WHERE (attrelid, attnum) IN ((conrelid, child), (confrelid, parent))) key (types)
      WHERE contype = 'f' AND starts_with(conrelid::regclass::text, '%s') AND types[1] <> types[2]
        AND NOT types <@ '{smallint,integer,bigint}' AND NOT types <@ '{text,character varying}'
      """;

  private static final String GENERATED_KEYS =
      """
      SELECT 1 FROM pg_constraint, pg_attribute
      WHERE contype = 'f' AND starts_with(conrelid::regclass::text, '%s') AND attgenerated = 's'
        AND (attrelid = conrelid AND attnum = ANY (conkey) OR attrelid = confrelid AND attnum = ANY (confkey))
      """;

  /**
   * Rows of a role, a column and a constraint. Foreign keys with the same columns and parent count
   * as one constraint, except that MATCH FULL depends on a column if only some are cleared.
   */
  private static final String COLUMN_USES =
      """
      SELECT role, concat(table_id, '.', unnest(columns)), name FROM pg_constraint,
        concat(conkey, confrelid, confkey) key, LATERAL (VALUES
          ('clears', conrelid, CASE WHEN confdeltype = 'n' THEN coalesce(confdelsetcols, conkey) END, key),
          ('uses', conrelid, conkey, CASE WHEN contype = 'f' THEN key ELSE 'check' END),
          ('uses', conrelid, CASE WHEN confmatchtype = 'f' AND cardinality(conkey) > 1 THEN conkey END, 'full'),
          ('uses', confrelid, confkey, 'reference')) uses (role, table_id, columns, name)
      WHERE contype IN ('f', 'c') AND starts_with(conrelid::regclass::text, '%s')
      """;

  /** Returns the rule for {@code actual}, the subject's response to {@code statement}. */
  Optional<Explanation> findRefusal(TestStatement statement, Outcome actual) throws SQLException {
    if (!(statement instanceof TestStatement.SchemaChange)
        || !(actual instanceof Outcome.Failure failure)
        || !failure.sqlState().equals(FEATURE_NOT_SUPPORTED)
        || reference.getTransactionState() == TransactionState.FAILED) {
      return Optional.empty();
    }
    if (failure.message().contains("ON DELETE SET NULL on") && clearsUsedColumn(statement)) {
      return Optional.of(Explanation.REFUSED_SET_NULL);
    }
    if (failure.message().contains("a foreign key from")
        && !failure.message().contains("generated column")
        && queryAfter(statement, MIXED_KEYS).map(keys -> !keys.isEmpty()).orElse(true)) {
      return Optional.of(Explanation.REFUSED_KEY_TYPES);
    }
    if (failure.message().contains("generated column")
        && (isGeneratedTypeChange(statement)
            || (failure.message().contains("a foreign key from or to")
                && queryAfter(statement, GENERATED_KEYS)
                    .map(keys -> !keys.isEmpty())
                    .orElse(true)))) {
      return Optional.of(Explanation.REFUSED_GENERATED_COLUMN);
    }
    return failure.message().contains("under REPEATABLE READ") && hasRepeatableSnapshot()
        ? Optional.of(Explanation.REFUSED_AFTER_SNAPSHOT)
        : Optional.empty();
  }

  private boolean isGeneratedTypeChange(TestStatement statement) throws SQLException {
    return CatalogSnapshot.readFrom(reference, namePrefix).columns().stream()
        .anyMatch(
            column ->
                column.isGenerated()
                    && statement
                        .sql()
                        .contains(column.table() + " ALTER COLUMN " + column.name() + " TYPE "));
  }

  /** Constraints that the transaction drops stay in force on the subject until it has committed. */
  private boolean clearsUsedColumn(TestStatement statement) throws SQLException {
    Optional<List<ResultRow>> newUses = queryAfter(statement, COLUMN_USES);
    if (newUses.isEmpty()) {
      return true;
    }
    var uses = new ArrayList<>(newUses.get());
    uses.addAll(reference.queryRows(COLUMN_USES.formatted(namePrefix)));
    uses.addAll(idleReference.queryRows(COLUMN_USES.formatted(namePrefix)));
    return uses.stream()
        .filter(use -> use.getText(0).equals("clears"))
        .anyMatch(
            action ->
                uses.stream()
                    .anyMatch(
                        use ->
                            use.getText(1).equals(action.getText(1))
                                && !use.getText(2).equals(action.getText(2))));
  }

  private boolean hasRepeatableSnapshot() throws SQLException {
    return reference
            .queryRows("SHOW transaction_isolation")
            .getFirst()
            .getText(0)
            .equals("repeatable read")
        && hasQueried;
  }

  /** Returns nothing if the reference refuses {@code statement} too. */
  private Optional<List<ResultRow>> queryAfter(TestStatement statement, String query)
      throws SQLException {
    boolean inTransaction = reference.getTransactionState() == TransactionState.OPEN;
    reference.executeSql(inTransaction ? "SAVEPOINT probe" : "BEGIN");
    Optional<List<ResultRow>> rows =
        reference.runStatement(statement.sql()) instanceof Outcome.Failure
            ? Optional.empty()
            : Optional.of(reference.queryRows(query.formatted(namePrefix)));
    reference.executeSql(inTransaction ? "ROLLBACK TO probe; RELEASE probe" : "ROLLBACK");
    return rows;
  }
}
