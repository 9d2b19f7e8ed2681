package io.kindb.sql.session;

import io.kindb.catalog.NameScope;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.lang.ref.WeakReference;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement as it was described to the client. It is planned again for each new catalog version.
 * It fails if its result columns change, since the client would misread the rows. A named statement
 * keeps its parameter types. Those of the unnamed one may come from a stale catalog, so it also
 * fails if they change.
 *
 * <p>It retains only its text and description. The {@link StatementCache} has its syntax tree and
 * plans, or creates them again.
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

  /**
   * All that a Parse message determines. Statements with equal definitions are interchangeable.
   *
   * @param literalZone the time zone at the Parse, or null if no literal depends on it
   */
  record Definition(
      boolean named,
      StatementCache.Key text,
      StatementProperties properties,
      StatementDescription description,
      Kind kind,
      @Nullable ZoneId literalZone) {}

  private static final int OVERHEAD_BYTES = 400;
  private static final int BYTES_PER_COLUMN = 64;

  private final Definition definition;
  private final StatementDescription description;

  /** Whether a catalog version has implied other parameter types than the described ones. */
  private boolean declaresParameterTypes;

  /** A strong reference would retain the plan's catalog. */
  private WeakReference<@Nullable CachedPlan> checkedPlan = new WeakReference<>(null);

  PreparedStatement(Definition definition) {
    this.definition = definition;
    description = definition.description;
  }

  Definition getDefinition() {
    return definition;
  }

  long estimateBytes() {
    List<ResultColumn> columns = description.columns();
    return OVERHEAD_BYTES
        + definition.text.estimateBytes()
        + (description.hasUniformParameters()
            ? 0
            : (long) Integer.BYTES * description.parameterTypes().size())
        + (columns == null ? 0 : (long) BYTES_PER_COLUMN * columns.size());
  }

  StatementDescription getDescription() {
    return description;
  }

  Kind getKind() {
    return definition.kind;
  }

  StatementProperties getProperties() {
    return definition.properties;
  }

  /** {@code source} is the {@link StatementCache}'s entry for this statement. */
  CachedPlan getPlan(CachedStatement source, NameScope scope, Supplier<Schema> schemaSupplier) {
    CachedPlan cached =
        source.getPlan(
            scope,
            declaresParameterTypes ? description.parameterTypeOids() : null,
            definition.literalZone,
            schemaSupplier);
    if (checkedPlan.refersTo(cached)) {
      return cached;
    }
    if (!cached.plan().parameterTypes().equals(description.parameterTypes())) {
      if (!definition.named
          && !description
              .parameterTypeOids()
              .equals(
                  new StatementDescription(cached.plan().parameterTypes(), null)
                      .parameterTypeOids())) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a concurrent schema change altered the statement's parameter types");
      }
      declaresParameterTypes = true;
      cached =
          source.getPlan(
              scope, description.parameterTypeOids(), definition.literalZone, schemaSupplier);
    }
    if (description.columns() != null && !hasDescribedColumns(cached.columns())) {
      throw createChangedResultError();
    }
    checkedPlan = new WeakReference<>(cached);
    return cached;
  }

  PlanRun.ResolvedPlan resolvePlan(
      CachedStatement source,
      NameScope scope,
      Supplier<Schema> schemaSupplier,
      @Nullable Object[] parameters) {
    CachedPlan cached = getPlan(source, scope, schemaSupplier);
    return new PlanRun.ResolvedPlan(cached, cached.resolveLabels(parameters));
  }

  /** Returns this FETCH with the columns that its cursor has now. */
  PreparedStatement withColumns(@Nullable List<ResultColumn> columns) {
    return new PreparedStatement(
        new Definition(
            definition.named,
            definition.text,
            definition.properties,
            new StatementDescription(description.parameterTypes(), columns),
            definition.kind,
            definition.literalZone));
  }

  private boolean hasDescribedColumns(@Nullable List<ResultColumn> columns) {
    List<ResultColumn> described = description.columns();
    return Objects.equals(described, columns)
        || (described != null
            && columns != null
            && listNamesAndTypes(described).equals(listNamesAndTypes(columns)));
  }

  /** A stale type modifier changes no value, so the unnamed statement does not fail for it. */
  private List<List<Object>> listNamesAndTypes(List<ResultColumn> columns) {
    return columns.stream()
        .map(
            column ->
                List.<Object>of(
                    column.name(), column.typeOid(), definition.named ? column.typeModifier() : -1))
        .toList();
  }

  /** pgjdbc recognizes the error by its routine, and prepares the statement again. */
  private SqlException createChangedResultError() {
    return definition.named
        ? new SqlException(
                SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type")
            .withField(SqlException.Field.ROUTINE, "RevalidateCachedQuery")
        : new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "a concurrent schema change altered the statement's result columns");
  }
}
