package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.OID;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.Role;
import io.kindb.runtime.Promise;
import io.kindb.sql.activity.QueryTotals;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import java.util.List;

/** Defines {@code pg_stat_statements}, for the queries of all nodes. */
final class QueryStatisticsView {
  static final RelationDefinition<?> DEFINITION =
      new RelationDefinition<>(
              Namespace.PG_CATALOG, "pg_stat_statements", QueryStatisticsView::listQueries)
          .allowMonitors()
          .addColumn("userid", OID, row -> row.key().roleId() == 0 ? Oids.ROLE : row.key().roleId())
          .addColumn("dbid", OID, row -> Oids.getDatabaseOid(row.key().database()))
          .addConstants(BOOLEAN, true, "toplevel")
          .addComputedColumn(
              "queryid",
              BIGINT,
              (row, context) -> isVisible(row, context) ? row.key().computeQueryId() : null)
          .addComputedColumn(
              "query",
              TEXT,
              (row, context) ->
                  isVisible(row, context) ? row.key().query() : Privileges.HIDDEN_TEXT)
          .addColumn("calls", BIGINT, QueryTotals::callCount)
          .addColumn("total_exec_time", DOUBLE, row -> (double) row.totalMicros() / 1000)
          .addColumn("min_exec_time", DOUBLE, row -> (double) row.minMicros() / 1000)
          .addColumn("max_exec_time", DOUBLE, row -> (double) row.maxMicros() / 1000)
          .addColumn("mean_exec_time", DOUBLE, row -> computeMeanMicros(row) / 1000)
          .addColumn("stddev_exec_time", DOUBLE, row -> computeDeviationMicros(row) / 1000)
          .addColumn("rows", BIGINT, QueryTotals::rowCount)
          .addColumn("errors", BIGINT, QueryTotals::errorCount)
          .addColumn(
              "last_sqlstate",
              TEXT,
              row -> row.lastSqlState().isEmpty() ? null : row.lastSqlState());

  private QueryStatisticsView() {}

  private static Promise<List<QueryTotals>> listQueries(
      SystemSources sources, EvaluationContext context) {
    return sources
        .activity()
        .listQueries(/* resets= */ false)
        .map(
            found -> {
              ActivityViews.warnOfMissingNodes("statements", found.unreachableNodeIds(), context);
              return found.queries();
            });
  }

  private static boolean isVisible(QueryTotals row, EvaluationContext context) {
    return row.key().roleId() == context.getRoleId()
        || Privileges.of(context).hasPrivilege(Role.Privilege.READ_ACTIVITY);
  }

  private static double computeMeanMicros(QueryTotals row) {
    return (double) row.totalMicros() / (double) row.callCount();
  }

  private static double computeDeviationMicros(QueryTotals row) {
    double mean = computeMeanMicros(row);
    return Math.sqrt(
        Math.max(0, row.totalSquaredMicros() / (double) row.callCount() - mean * mean));
  }
}
