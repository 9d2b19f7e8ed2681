package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TermSource;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.IndexKey;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Validates the key and predicate of an index on {@code table}, and gives them their stored form.
 */
record IndexDefinitions(CatalogDraft draft, StoredExpressions expressions, Table table) {
  /** The JDK may round their floating-point results differently on two machines. */
  private static final Set<String> INEXACT_FUNCTIONS =
      Set.of("exp", "ln", "log", "log10", "power", "pow", "^");

  /** {@code ginClasses} is as in {@link DdlCommand.CreateIndex}. */
  IndexExpressions defineExpressions(IndexKey key, List<String> ginClasses) {
    List<String> keyTexts = key.parts().stream().map(this::formatText).toList();
    return bindTexts(
        keyTexts, key.predicate() == null ? null : formatText(key.predicate()), ginClasses);
  }

  /** Returns the table with its indexes bound to the current names and types of its columns. */
  Table rebindIndexes() {
    var builder = new TableBuilder(table);
    builder.indexes.replaceAll(this::rebindIndex);
    return builder.buildTable();
  }

  /**
   * Refuses to change a column of a stale index, since another type could hide that its entries are
   * missing.
   */
  private Index rebindIndex(Index index) {
    IndexExpressions old = index.expressions();
    if (old == null) {
      return index;
    }
    if (ChangedExpressions.affectsIndex(old)) {
      if (!old.columns().stream().allMatch(this::isUnchanged)) {
        throw IndexSchema.createStaleError(index);
      }
      return index;
    }
    IndexExpressions rebound = rebindExpressions(old);
    return rebound.columns().equals(old.columns()) && rebound.keys().equals(old.keys())
        ? index
        : index.withExpressions(
            // The entries stay, so they keep the rules of the release that computed them.
            rebound.withSemanticsVersion(
                Math.max(old.semanticsVersion(), IndexExpressions.SEMANTICS_VERSION)));
  }

  private boolean isUnchanged(Column old) {
    Column column = table.columns().get(old.id());
    return column.name().equals(old.name()) && column.type().equals(old.type());
  }

  IndexExpressions rebindExpressions(IndexExpressions old) {
    return bindTexts(
            old.keys().stream().map(IndexExpressions.Key::text).toList(),
            old.predicate(),
            old.isInverted()
                ? old.keys().stream()
                    .map(key -> InvertedKeys.formatOperatorClass(key.termSource()))
                    .toList()
                : List.of())
        .withNullsNotDistinct(old.nullsNotDistinct());
  }

  private String formatText(Expression written) {
    Expression expression = UserTypes.qualifyCasts(draft, written);
    checkStorable(expression);

    return expressions.formatRowExpression(table, expression);
  }

  private List<Column> checkStorable(Expression expression) {
    List<Column> columns = StoredExpressions.listColumns(table, expression);
    StoredExpressions.checkStorable(draft, expression, columns);
    return columns;
  }

  private IndexExpressions bindTexts(
      List<String> keyTexts, @Nullable String predicate, List<String> ginClasses) {
    List<Column> columns =
        Stream.concat(keyTexts.stream(), Stream.ofNullable(predicate))
            .flatMap(text -> checkStorable(SqlParser.parseExpression(text)).stream())
            .map(column -> Column.createPlain(column.id(), column.name(), column.type()))
            .distinct()
            .sorted(Comparator.comparingInt(Column::id))
            .toList();
    BoundIndex bound = BoundIndex.bind(BoundIndex.FUNCTIONS, columns, keyTexts, predicate, 0);
    checkImmutable(bound.predicate(), "predicate");
    var keys = new ArrayList<IndexExpressions.Key>();
    for (BoundExpression key : bound.keys()) {
      checkImmutable(key, "expression");
      ColumnType type = new ModifiedType(key.type(), key.typeModifier()).toColumnType();
      ColumnTypes.checkKeyType(type);
      keys.add(
          new IndexExpressions.Key(
              keyTexts.get(keys.size()),
              key instanceof BoundColumn column ? column.index() : IndexExpressions.NO_COLUMN,
              type,
              ginClasses.isEmpty()
                  ? null
                  : InvertedKeys.resolveSource(ginClasses.get(keys.size()), type)));
    }
    if (keys.stream().allMatch(key -> key.termSource() == TermSource.SCALAR)) {
      throw SqlException.createUnsupported("a GIN index on only scalar values")
          .withField(
              SqlException.Field.HINT, "For LIKE on text, use the operator class gin_trgm_ops.");
    }
    return new IndexExpressions(
        columns, List.copyOf(keys), predicate, IndexExpressions.SEARCH_SEMANTICS_VERSION);
  }

  private static void checkImmutable(BoundExpression expression, String role) {
    if (!ImmutableExpressions.isImmutable(expression)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "functions in index %s must be marked IMMUTABLE".formatted(role));
    }
    if (expression.containsMatch(
        node ->
            node instanceof BoundCall call
                && call.type().isFloat()
                && INEXACT_FUNCTIONS.contains(call.function().signature().name()))) {
      throw SqlException.createUnsupported("a floating-point power or logarithm in an index");
    }
  }
}
