package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.IndexExpressions;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundGeneration;
import io.kindb.sql.expression.BuiltinFunctions;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bound expressions of a partial or expression index.
 *
 * @param predicate TRUE if the index has none
 */
public record BoundIndex(List<BoundExpression> keys, BoundExpression predicate)
    implements IndexExpressions.KeyFunction {
  /** An index can call only the functions that do not depend on the catalog. */
  static final FunctionRegistry FUNCTIONS = BuiltinFunctions.createRegistry();

  /** Implements {@link IndexExpressions.Compiler}. */
  public static IndexExpressions.KeyFunction compileKey(IndexExpressions expressions) {
    if (expressions.keys().getFirst().columnId() == IndexExpressions.GENERATED_VALUE) {
      return new BoundGeneration(GeneratedColumns.bindValue(expressions));
    }
    if (expressions.semanticsVersion() == IndexExpressions.STALE_SEMANTICS_VERSION) {
      return STALE;
    }
    if (expressions.isInverted()) {
      return InvertedKeys.compileKey(expressions, bindEntries(expressions));
    }
    return ChangedExpressions.affectsIndex(expressions) ? STALE : bindEntries(expressions);
  }

  /** An index of release 0.4.0 can have rows that only its rule for {@code oid} gives an entry. */
  private static BoundIndex bindEntries(IndexExpressions expressions) {
    BoundIndex bound = bind(FUNCTIONS, expressions, 0);
    return expressions.semanticsVersion() >= IndexExpressions.SEARCH_SEMANTICS_VERSION
        ? bound
        : new BoundIndex(
            bound.keys.stream().map(ImmutableExpressions::wrapOidCasts).toList(),
            ImmutableExpressions.wrapOidCasts(bound.predicate));
  }

  /** Binds {@code expressions} over rows that hold the table's columns from {@code offset} on. */
  public static BoundIndex bind(
      FunctionRegistry functions, IndexExpressions expressions, int offset) {
    return bind(
        functions,
        expressions.columns(),
        expressions.keys().stream().map(IndexExpressions.Key::text).toList(),
        expressions.predicate(),
        offset);
  }

  static ExpressionBinder createBinder(
      FunctionRegistry functions, List<Column> columns, int offset) {
    BindingScope scope =
        node -> {
          if (!(node instanceof Expression.ColumnReference reference)) {
            return null;
          }
          BoundColumn column = StoredExpressions.bindColumn("", columns, reference);
          return new BoundColumn(offset + column.index(), column.type(), column.typeModifier());
        };
    return new ExpressionBinder(
        functions,
        ParameterTypes.createEmpty(),
        scope.withEnumTypes(() -> Column.listEnumTypes(columns)));
  }

  static BoundIndex bind(
      FunctionRegistry functions,
      List<Column> columns,
      List<String> keyTexts,
      @Nullable String predicate,
      int offset) {
    ExpressionBinder binder = createBinder(functions, columns, offset);
    return new BoundIndex(
        keyTexts.stream()
            .map(
                text ->
                    binder
                        .getCoercer()
                        .resolveUnknown(binder.bind(SqlParser.parseExpression(text))))
            .toList(),
        predicate == null
            ? BoundConstant.TRUE
            : binder.bindCondition(SqlParser.parseExpression(predicate), "WHERE"));
  }

  @Override
  public @Nullable Object @Nullable [] computeKeyValues(@Nullable Object[] rowValues) {
    if (!Boolean.TRUE.equals(ImmutableExpressions.evaluate(predicate, rowValues))) {
      return null;
    }
    @Nullable Object[] keyValues = new Object[keys.size()];
    for (int index = 0; index < keyValues.length; index++) {
      keyValues[index] = ImmutableExpressions.evaluate(keys.get(index), rowValues);
    }
    return keyValues;
  }
}
