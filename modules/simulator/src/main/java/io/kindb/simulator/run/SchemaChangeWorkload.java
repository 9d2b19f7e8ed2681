package io.kindb.simulator.run;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.Operation;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds, drops and changes foreign keys, and makes changes that must not affect any answer. */
final class SchemaChangeWorkload {
  private final RandomGenerator random;
  private final WorkloadProfile profile;
  private final GeneratedSchema schema;
  private final RowSpaces spaces;
  private final RunStatistics statistics;

  SchemaChangeWorkload(
      RandomGenerator random,
      WorkloadProfile profile,
      GeneratedSchema schema,
      RowSpaces spaces,
      RunStatistics statistics) {
    this.random = random;
    this.profile = profile;
    this.schema = schema;
    this.spaces = spaces;
    this.statistics = statistics;
  }

  Promise<Unit> runChange(Client client) {
    if (random.nextInt(3) == 0) {
      String sql = drawNeutralChange();
      return client.changeSchema(sql).map(result -> countChange(sql, result.requireSuccess()));
    }
    var change =
        new Operation.SetAction(
            random.nextInt(schema.initialActions().size()), profile.drawAction(random));
    String sql = schema.formatStatement(change, 0);
    if (random.nextInt(8) == 0) {
      return client
          .stageAndRollBack(random.nextBoolean() ? sql : drawNeutralChange())
          .map(
              result -> {
                if (!result.isTransientFailure()
                    && result.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION) {
                  statistics.countRollback(result.requireSuccess());
                }
                return Unit.VALUE;
              });
    }
    spaces.beginChange(change);
    return client
        .changeSchema(sql)
        .map(
            result -> {
              boolean applied = result.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION;
              spaces.finishChange(applied);
              return countChange(sql, applied ? result.requireSuccess() : result);
            });
  }

  private Unit countChange(String sql, SqlResult result) {
    statistics.countSchemaChange(sql, result);
    return Unit.VALUE;
  }

  /** The indexes make SET NULL steps change entries in other partitions. */
  private String drawNeutralChange() {
    List<String> formats =
        List.of(
            "CREATE INDEX IF NOT EXISTS t%1$d_r0_tag ON t%1$d (r0, tag)",
            "CREATE INDEX IF NOT EXISTS t%1$d_tag_r1 ON t%1$d (tag, r1)",
            "CREATE UNIQUE INDEX IF NOT EXISTS t%1$d_tag ON t%1$d (tag)",
            "DROP INDEX IF EXISTS t%1$d_r0_tag",
            "ALTER TABLE t%1$d ALTER r1 TYPE bigint USING r1 + 0",
            "ALTER TABLE t%1$d ALTER k TYPE integer",
            "ALTER TABLE t%1$d ADD COLUMN IF NOT EXISTS note text DEFAULT 'none'",
            "ALTER TABLE t%1$d DROP COLUMN IF EXISTS note");
    return formats
        .get(random.nextInt(formats.size()))
        .formatted(random.nextInt(schema.model().tableCount()));
  }
}
