package io.kindb.sql.session;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.activity.SessionActivity;
import io.kindb.sql.ast.Statement;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement as it was described to the client. It is planned again for each new catalog version.
 * It fails if its result columns change, since the client would misread the rows. A named statement
 * keeps its parameter types. Those of the unnamed one may come from an outdated catalog, so it also
 * fails if they change.
 */
final class PreparedStatement {
  /** What a portal of the statement does between its Bind and its first Execute. */
  enum Kind {
    /** It may run. */
    PURE_QUERY,
    /** It locks rows or has a side effect, so it only takes its snapshot. */
    QUERY_WITH_EFFECTS,
    /** It does nothing. */
    OTHER
  }

  private final boolean named;
  private final String reportedText;
  private final Kind kind;
  private final StatementDescription description;
  private final List<SqlType> parameterTypes;
  private @Nullable CachedStatement source;
  private @Nullable CachedPlan checkedPlan;

  /** {@code source} is null for the empty statement, and {@code columns} for one without rows. */
  PreparedStatement(
      boolean named,
      String sql,
      @Nullable CachedStatement source,
      List<SqlType> parameterTypes,
      @Nullable List<ResultColumn> columns,
      Kind kind) {
    this.named = named;
    reportedText = SessionActivity.truncateQuery(sql);
    this.kind = kind;
    this.source = source;
    this.parameterTypes = parameterTypes;
    description = new StatementDescription(parameterTypes, columns);
  }

  String getReportedText() {
    return reportedText;
  }

  StatementDescription getDescription() {
    return description;
  }

  Kind getKind() {
    return kind;
  }

  @Nullable Statement findStatement() {
    return source == null ? null : source.getStatement();
  }

  @SuppressWarnings("ReferenceEquality") // The same plan needs no second check.
  CachedPlan getPlan(NameScope scope, Supplier<Schema> schemaSupplier) {
    CachedPlan cached = requireNonNull(source).getPlan(scope, schemaSupplier);
    if (cached == checkedPlan) {
      return cached;
    }
    if (!cached.plan().parameterTypes().equals(parameterTypes)) {
      if (!named
          && !description
              .parameterTypeOids()
              .equals(
                  new StatementDescription(cached.plan().parameterTypes(), null)
                      .parameterTypeOids())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a concurrent schema change altered the statement's parameter types");
      }
      source = source.withParameterTypes(parameterTypes);
      cached = source.getPlan(scope, schemaSupplier);
    }
    if (description.columns() != null && !hasDescribedColumns(cached.columns())) {
      throw createChangedResultError();
    }
    checkedPlan = cached;
    return cached;
  }

  PlanRun.ResolvedPlan resolvePlan(
      NameScope scope, Supplier<Schema> schemaSupplier, @Nullable Object[] parameters) {
    CachedPlan cached = getPlan(scope, schemaSupplier);
    return new PlanRun.ResolvedPlan(cached, cached.resolveLabels(parameters));
  }

  /** Returns this FETCH with the columns that its cursor has now. */
  PreparedStatement withColumns(@Nullable List<ResultColumn> columns) {
    return new PreparedStatement(named, reportedText, source, parameterTypes, columns, kind);
  }

  private boolean hasDescribedColumns(@Nullable List<ResultColumn> columns) {
    List<ResultColumn> described = description.columns();
    return Objects.equals(described, columns)
        || (described != null
            && columns != null
            && listNamesAndTypes(described).equals(listNamesAndTypes(columns)));
  }

  private static List<List<Object>> listNamesAndTypes(List<ResultColumn> columns) {
    return columns.stream()
        .map(column -> List.<Object>of(column.name(), column.typeOid()))
        .toList();
  }

  /** pgjdbc recognizes the error by its routine, and prepares the statement again. */
  private SqlException createChangedResultError() {
    return named
        ? new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .withField(SqlException.Field.ROUTINE, "RevalidateCachedQuery")
        : new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a concurrent schema change altered the statement's result columns");
  }
}
