package io.kindb.bench.differential;

import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * The statements that a case ran and the differences that they showed.
 *
 * @param schema the schema before the first statement
 * @param committedState the state before the last statement's transaction
 * @param failedStatementCount how many statements the reference refused
 * @param unexplained the difference at the last statement, if no rule explains it
 */
record CaseResult(
    SchemaSpec schema,
    List<TestStatement> script,
    DatabaseState committedState,
    int failedStatementCount,
    List<Explanation> explanations,
    @Nullable Difference unexplained) {
  /** Returns an SQL script that reproduces {@code difference} in psql. */
  String formatScript(long seed, Difference difference) {
    var lines = new StringJoiner("\n", "", "\n");
    lines.add("-- Seed " + seed + ". " + difference.getSignature());
    lines.add(schema.formatDrop() + " CASCADE;");
    FeatureGenerator.SHARED_OBJECTS.forEach(sql -> lines.add(sql + ";"));
    schema.formatCreate().forEach(sql -> lines.add(sql + ";"));
    script.forEach(statement -> lines.add(statement.sql() + ";"));
    difference.describeLines().forEach(line -> lines.add("-- " + line));
    return lines.toString();
  }
}
