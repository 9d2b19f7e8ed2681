package io.kindb.sql.system;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Role;
import io.kindb.runtime.Promise;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.role.Privileges;
import io.kindb.sql.type.SqlType;
import io.kindb.transaction.RowAccess;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A system relation: a source of objects of type {@code R}, one for each row, and the columns that
 * are computed from them. It is complete, and then immutable, before it is published.
 */
final class RelationDefinition<R> {
  sealed interface Origin<R> {}

  /** Produces the objects of one scan from the tables' data, in pages. The last page is empty. */
  non-sealed interface StreamedSource<R> extends Origin<R> {
    Supplier<Promise<List<R>>> openScan(
        SystemSources sources,
        RowAccess rows,
        EvaluationContext context,
        Map<String, Long> lowerBounds);
  }

  /** Produces the objects of one scan. */
  non-sealed interface Source<R> extends Origin<R> {
    Promise<List<R>> listObjects(SystemSources sources, EvaluationContext context);
  }

  /** Produces the objects of one scan from its catalog, each time in the same order. */
  private record CatalogSource<R>(Function<Catalog, Stream<R>> objects) implements Origin<R> {}

  /** A row of {@link #appendRows}. */
  record CombinedRow<R, S>(@Nullable R own, @Nullable S appended) {}

  /** The columns of names and OIDs that many rows share. */
  private static final Pattern UNSELECTIVE_NAME =
      Pattern.compile(".*(namespace|schema|schemaname|owner|typid|collation|classid|relam)");

  private final QualifiedName name;
  private final Origin<R> source;
  private final List<VirtualColumn> columns = new ArrayList<>();
  private final List<BiFunction<R, EvaluationContext, @Nullable Object>> accessors =
      new ArrayList<>();

  /** By column index, the accessors that do not depend on the session. */
  private final Map<Integer, Function<R, @Nullable Object>> plainAccessors = new HashMap<>();

  private final Map<Integer, CatalogIndex<R>> indexesByColumn = new HashMap<>();

  /** Whether a role that may not read data may read the relation. */
  private boolean isMonitorAllowed;

  RelationDefinition(Namespace namespace, String name, Source<R> source) {
    this(namespace.qualifyName(name), source);
  }

  private RelationDefinition(QualifiedName name, Origin<R> source) {
    this.name = name;
    this.source = source;
  }

  static <R> RelationDefinition<R> defineStreamed(
      Namespace namespace, String name, StreamedSource<R> source) {
    return new RelationDefinition<>(namespace.qualifyName(name), source);
  }

  /** Starts a relation whose rows are available without I/O. */
  static <R> RelationDefinition<R> defineLocal(
      Namespace namespace, String name, Function<EvaluationContext, Stream<R>> objects) {
    return new RelationDefinition<R>(
            namespace, name, (_, context) -> Promise.of(objects.apply(context).toList()))
        .allowMonitors();
  }

  /** Starts a pg_catalog relation whose rows derive from the statement's catalog. */
  static <R> RelationDefinition<R> defineCatalog(
      String name, Function<Catalog, Stream<R>> objects) {
    return defineCatalog(Namespace.PG_CATALOG, name, objects);
  }

  /** The same in any {@code namespace}. */
  static <R> RelationDefinition<R> defineCatalog(
      Namespace namespace, String name, Function<Catalog, Stream<R>> objects) {
    return new RelationDefinition<>(namespace.qualifyName(name), new CatalogSource<>(objects));
  }

  /**
   * Adds a column. The accessor may return an {@link Integer} for a {@link Long}, also in a list.
   */
  RelationDefinition<R> addColumn(
      String columnName, SqlType type, Function<R, @Nullable Object> accessor) {
    plainAccessors.put(columns.size(), accessor);
    if (source instanceof CatalogSource<R>(var objects)
        && (type == SqlType.OID || type == SqlType.NAME)
        && !UNSELECTIVE_NAME.matcher(columnName).matches()) {
      indexesByColumn.put(
          columns.size(),
          new CatalogIndex<>(objects, object -> widenIntegers(accessor.apply(object))));
    }
    return addComputedColumn(columnName, type, (object, _) -> accessor.apply(object));
  }

  /** Adds a column whose value depends on the session and not on the row. */
  RelationDefinition<R> addContextColumn(
      String columnName, SqlType type, Function<EvaluationContext, Object> accessor) {
    return addComputedColumn(columnName, type, (_, context) -> accessor.apply(context));
  }

  /** Adds columns that have {@code value} in every row. */
  RelationDefinition<R> addConstants(SqlType type, @Nullable Object value, String... columnNames) {
    for (String columnName : columnNames) {
      plainAccessors.put(columns.size(), _ -> value);
      addComputedColumn(columnName, type, (_, _) -> value);
    }
    return this;
  }

  /** Declares that only the columns of {@link #addDataColumn} can hold a value of a table. */
  RelationDefinition<R> allowMonitors() {
    isMonitorAllowed = true;
    return this;
  }

  /**
   * Adds a text column, whose values pass through {@code mask} for a role that may not read data.
   */
  RelationDefinition<R> addDataColumn(
      String columnName, Function<R, @Nullable String> accessor, UnaryOperator<String> mask) {
    return addComputedColumn(
        columnName,
        SqlType.TEXT,
        (object, context) -> {
          String value = accessor.apply(object);
          return value == null || Privileges.of(context).hasPrivilege(Role.Privilege.READ_DATA)
              ? value
              : mask.apply(value);
        });
  }

  /** As the other overload, with a mask that hides the whole value. */
  RelationDefinition<R> addDataColumn(String columnName, Function<R, @Nullable String> accessor) {
    return addDataColumn(columnName, accessor, _ -> Privileges.HIDDEN_TEXT);
  }

  private void checkReadable(EvaluationContext context) {
    if (!isMonitorAllowed) {
      Privileges.of(context).checkPrivilege(Role.Privilege.READ_DATA, "view " + name);
    }
  }

  /**
   * Returns this catalog relation followed by the rows of {@code other}. A column that {@code
   * other} lacks has its value for the object that {@code fallback} gives, or is NULL without one.
   */
  <S> RelationDefinition<CombinedRow<R, S>> appendRows(
      RelationDefinition<S> other, Function<S, @Nullable R> fallback) {
    var combined =
        new RelationDefinition<CombinedRow<R, S>>(
            name,
            new CatalogSource<>(
                catalog ->
                    Stream.concat(
                        streamObjects(catalog).map(object -> new CombinedRow<R, S>(object, null)),
                        other
                            .streamObjects(catalog)
                            .map(
                                object -> new CombinedRow<R, S>(fallback.apply(object), object)))));
    for (int index = 0; index < columns.size(); index++) {
      BiFunction<R, EvaluationContext, @Nullable Object> accessor = accessors.get(index);
      int otherIndex = other.columns.indexOf(columns.get(index));
      Function<R, @Nullable Object> key = plainAccessors.get(index);
      Function<S, @Nullable Object> otherKey = other.plainAccessors.get(otherIndex);
      if (isKeyColumn(index) && key != null && (otherIndex < 0 || otherKey != null)) {
        combined.addColumn(
            columns.get(index).name(),
            columns.get(index).type(),
            row ->
                row.appended != null && otherKey != null
                    ? otherKey.apply(row.appended)
                    : row.own == null ? null : key.apply(row.own));
        continue;
      }
      combined.addComputedColumn(
          columns.get(index).name(),
          columns.get(index).type(),
          (row, context) ->
              row.appended != null && otherIndex >= 0
                  ? other.accessors.get(otherIndex).apply(row.appended, context)
                  : row.own == null ? null : accessor.apply(row.own, context));
    }
    return combined;
  }

  private Stream<R> streamObjects(Catalog catalog) {
    return ((CatalogSource<R>) source).objects.apply(catalog);
  }

  QualifiedName getName() {
    return name;
  }

  List<VirtualColumn> getColumns() {
    return Collections.unmodifiableList(columns);
  }

  boolean isStreamed() {
    return source instanceof StreamedSource;
  }

  boolean isDerivedFromCatalog() {
    return source instanceof CatalogSource;
  }

  Iterator<@Nullable Object[]> iterateRows(EvaluationContext context) {
    return streamObjects(context.getCatalog())
        .<@Nullable Object[]>map(object -> computeRow(object, context))
        .iterator();
  }

  boolean isKeyColumn(int columnIndex) {
    return indexesByColumn.containsKey(columnIndex);
  }

  /**
   * Returns the rows with one of {@code keys} in a key column. Each is computed when it is read.
   */
  List<@Nullable Object[]> findRows(EvaluationContext context, int columnIndex, List<Object> keys) {
    CatalogIndex<R> index = requireNonNull(indexesByColumn.get(columnIndex));
    List<R> objects =
        keys.stream().flatMap(key -> index.findObjects(context, key).stream()).toList();
    return new AbstractList<>() {
      @Override
      public @Nullable Object[] get(int position) {
        return computeRow(objects.get(position), context);
      }

      @Override
      public int size() {
        return objects.size();
      }
    };
  }

  Promise<List<@Nullable Object[]>> readRows(SystemSources sources, EvaluationContext context) {
    checkReadable(context);
    return ((Source<R>) source)
        .listObjects(sources, context)
        .map(objects -> computeRows(objects, context));
  }

  Supplier<Promise<List<@Nullable Object[]>>> streamRows(
      SystemSources sources,
      RowAccess rows,
      EvaluationContext context,
      Map<String, Long> lowerBounds) {
    checkReadable(context);
    Supplier<Promise<List<R>>> scan =
        ((StreamedSource<R>) source).openScan(sources, rows, context, lowerBounds);
    return () -> scan.get().map(objects -> computeRows(objects, context));
  }

  private List<@Nullable Object[]> computeRows(List<R> objects, EvaluationContext context) {
    List<@Nullable Object[]> rows = new ArrayList<>();
    objects.forEach(object -> rows.add(computeRow(object, context)));
    return rows;
  }

  RelationDefinition<R> addComputedColumn(
      String columnName,
      SqlType type,
      BiFunction<R, EvaluationContext, @Nullable Object> accessor) {
    columns.add(new VirtualColumn(columnName, type));
    accessors.add(accessor);
    return this;
  }

  private @Nullable Object[] computeRow(R object, EvaluationContext context) {
    @Nullable Object[] row = new Object[accessors.size()];
    for (int index = 0; index < row.length; index++) {
      row[index] = widenIntegers(accessors.get(index).apply(object, context));
    }
    return row;
  }

  private static @Nullable Object widenIntegers(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Integer integer -> Long.valueOf(integer);
      case List<?> elements -> elements.stream().map(RelationDefinition::widenIntegers).toList();
      default -> value;
    };
  }
}
