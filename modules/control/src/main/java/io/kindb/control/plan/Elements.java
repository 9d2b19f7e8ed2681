package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.Table;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** Copies of catalog elements with some components replaced. */
final class Elements {
  private Elements() {}

  static <T> NavigableMap<Integer, T> mapById(Collection<T> elements, ToIntFunction<T> idGetter) {
    var elementsById = new TreeMap<Integer, T>();
    elements.forEach(element -> elementsById.put(idGetter.applyAsInt(element), element));
    return elementsById;
  }

  static Catalog withContents(
      Catalog catalog, int nextId, Collection<Table> tables, Collection<ForeignKey> foreignKeys) {
    return new Catalog(
        catalog.version(),
        nextId,
        List.copyOf(tables),
        List.copyOf(foreignKeys),
        catalog.sequences(),
        catalog.objects());
  }

  static Table withContents(
      Table table, List<Column> columns, List<Index> indexes, List<CheckConstraint> checks) {
    return new Table(
        table.id(),
        table.name(),
        columns,
        table.primaryKeyName(),
        table.primaryKeyColumnIds(),
        indexes,
        checks,
        table.state(),
        table.namespace(),
        table.customStreamProperties(),
        table.triggers());
  }

  static Table withColumns(Table table, List<Column> columns) {
    return withContents(table, columns, table.indexes(), table.checks());
  }

  static Table withIndexes(Table table, Collection<Index> indexes) {
    return withContents(table, table.columns(), List.copyOf(indexes), table.checks());
  }

  static Table withIdAndState(Table table, int id, ElementState state) {
    return new Table(
        id,
        table.name(),
        table.columns(),
        table.primaryKeyName(),
        table.primaryKeyColumnIds(),
        table.indexes(),
        table.checks(),
        state,
        table.namespace(),
        table.customStreamProperties(),
        table.triggers());
  }

  static Table withState(Table table, ElementState state) {
    return withIdAndState(table, table.id(), state);
  }

  static Column withState(Column column, ElementState state, boolean notNull) {
    return new Column(
            column.id(),
            column.name(),
            column.type(),
            notNull,
            column.defaultExpression(),
            column.missingValue(),
            column.identity(),
            column.sequenceId(),
            column.hidden(),
            state)
        .withDefaultSemantics(column.defaultSemanticsVersion())
        .withGenerationAndDomain(column.generation(), column.domain())
        .withWasPublic(column.wasPublic());
  }

  /** Returns what remains of {@code column} once it is dropped: its id and its type. */
  static Column createDroppedColumn(Column column) {
    return new Column(
        column.id(),
        column.name(),
        column.type(),
        false,
        null,
        null,
        Column.Identity.NONE,
        0,
        column.hidden(),
        ElementState.DROPPED);
  }

  static Index withIdAndState(Index index, int id, ElementState state) {
    return new Index(
        id,
        index.name(),
        index.kind(),
        index.columnIds(),
        index.constraint(),
        state,
        index.expressions(),
        index.includedColumnIds(),
        index.deferral(),
        index.exclusionMethod());
  }

  static Index withState(Index index, ElementState state) {
    return withIdAndState(index, index.id(), state);
  }

  /** Replaces each table and index id of {@code key} that is a key of {@code newIds}. */
  static ForeignKey replaceRelationIds(ForeignKey key, Map<Integer, Integer> newIds) {
    return replaceIds(key, key.id(), newIds);
  }

  /** As {@link #replaceRelationIds}, and gives the key the id {@code keyId}. */
  static ForeignKey replaceIds(ForeignKey key, int keyId, Map<Integer, Integer> newIds) {
    UnaryOperator<Integer> replacement = id -> newIds.getOrDefault(id, id);
    return new ForeignKey(
        keyId,
        key.name(),
        replacement.apply(key.childTableId()),
        key.childColumnIds(),
        replacement.apply(key.parentTableId()),
        key.parentColumnIds(),
        replacement.apply(key.parentIndexId()),
        replacement.apply(key.reverseIndexId()),
        key.onDelete(),
        key.onUpdate(),
        key.nulledColumnIds(),
        key.previousBehavior(),
        key.matchFull(),
        key.timing(),
        key.validated(),
        key.state());
  }

  /**
   * Returns whether {@code key} may enlarge entries in any index that its child has in {@code
   * catalog}.
   */
  static boolean mayEnlargeEntries(Catalog catalog, ForeignKey key) {
    return key.onDelete() == ReferentialAction.SET_NULL
        && catalog.tables().stream()
            .filter(table -> table.id() == key.childTableId())
            .flatMap(table -> table.indexes().stream())
            .anyMatch(key::mayEnlargeEntries);
  }
}
