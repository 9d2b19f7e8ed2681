package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.Routine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Validates defaults and CHECK conditions, and formats the text in which the catalog stores them.
 */
public final class StoredExpressions {
  /** Stands for a call of nextval, which only the executor can evaluate. */
  private static final BoundSlot NEXT_VALUE = new BoundSlot(0, SqlType.BIGINT, -1);

  private final CatalogDraft draft;
  private final FunctionRegistry functions;
  private final EvaluationContext context;

  StoredExpressions(CatalogDraft draft, FunctionRegistry functions, EvaluationContext context) {
    this.draft = draft;
    this.functions = functions;
    this.context = context;
  }

  /** Returns {@code expression} and all its subexpressions. */
  public static Stream<Expression> streamNodes(Expression expression) {
    List<Expression> nodes = new ArrayList<>(List.of(expression));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).getChildren());
    }
    return nodes.stream();
  }

  static List<String> listColumnNames(Expression expression) {
    return streamNodes(expression)
        .filter(ColumnReference.class::isInstance)
        .map(node -> ((ColumnReference) node).name())
        .distinct()
        .toList();
  }

  /** Binds a condition over a row's values, indexed by column id. */
  static BoundExpression bindCheck(FunctionRegistry functions, Table table, Expression condition) {
    return new ExpressionBinder(
            functions, ParameterTypes.createEmpty(), createRowScope(table, condition))
        .bindCondition(condition, "CHECK");
  }

  /** An expression over a row can name only the enum types of the columns that it reads. */
  static BindingScope createRowScope(Table table, Expression expression) {
    BindingScope scope =
        node ->
            node instanceof ColumnReference reference
                ? bindColumn(table.name(), table.columns(), reference)
                : null;
    return scope.withEnumTypes(() -> Column.listEnumTypes(listColumns(table, expression)));
  }

  static List<Column> listColumns(Table table, Expression expression) {
    return listColumnNames(expression).stream()
        .map(
            name ->
                table
                    .columns()
                    .get(
                        bindColumn(table.name(), table.columns(), new ColumnReference(null, name))
                            .index()))
        .toList();
  }

  StringLiterals.Probe createRowProbe(Table table) {
    return (variant, parameters) ->
        new ExpressionBinder(functions, parameters, createRowScope(table, variant)).bind(variant);
  }

  StringLiterals.Probe createDefaultProbe(Column column) {
    return (variant, parameters) -> bindDefault(column, variant, parameters);
  }

  StringLiterals.Probe createParameterProbe(int typeOid) {
    return (variant, parameters) -> {
      var binder =
          new ExpressionBinder(
              functions, parameters, BindingScope.EMPTY.withEnumTypes(draft::getEnumTypes));
      binder
          .getCoercer()
          .coerceArgument(
              binder.bind(variant), RoutineTypes.getType(typeOid, draft::getCatalog), "DEFAULT");
    };
  }

  /**
   * Validates {@code text} with {@code probe}, and returns it with constants whose meaning depends
   * on no session. A text that has only such constants stays as it was written.
   */
  String resolveConstants(String text, StringLiterals.Probe probe) {
    Expression written = SqlParser.parseExpression(text);
    Expression expression = UserTypes.qualifyCasts(draft, written);
    refuseStoredCalls(draft, expression, "a trigger's WHEN or a parameter's default");
    streamNodes(expression).forEach(node -> ExpressionAdditions.checkNode(draft, node));
    probe.bindVariant(expression, ParameterTypes.createEmpty());
    String resolved =
        formatText(
            StringLiterals.convertToUtc(
                RegclassConstants.qualifyNames(draft, context.getDatabaseName(), expression),
                context.getTimeZone(),
                probe),
            UnaryOperator.identity());
    return resolved.equals(SqlFormatter.formatExpression(written)) ? text : resolved;
  }

  /** Returns the text of {@code condition} with the casts that it has under {@code table}. */
  String formatCheckWithCasts(Table table, Expression condition) {
    return ImplicitCasts.formatWithCasts(functions, createRowScope(table, condition), condition);
  }

  String formatCheck(Table table, Expression written) {
    Expression condition = UserTypes.qualifyCasts(draft, written);
    checkStorable(draft, condition, listColumns(table, condition));
    if (bindCheck(functions, table, condition).isVolatile()) {
      throw SqlException.createUnsupported("a volatile function in a CHECK constraint");
    }
    return formatRowExpression(
        table, RegclassConstants.qualifyNames(draft, context.getDatabaseName(), condition));
  }

  /** Returns the stored form of a valid {@code expression} over the columns of {@code table}. */
  String formatRowExpression(Table table, Expression expression) {
    return formatExpression(expression, createRowProbe(table));
  }

  FunctionRegistry getFunctions() {
    return functions;
  }

  /** Validates {@code expression} with {@code probe}, and returns its stored form. */
  String formatExpression(Expression expression, StringLiterals.Probe probe) {
    probe.bindVariant(expression, ParameterTypes.createEmpty());
    return formatText(
        StringLiterals.convertToUtc(expression, context.getTimeZone(), probe),
        node ->
            node instanceof ColumnReference column
                ? new ColumnReference(null, column.name())
                : node);
  }

  String formatDefault(Column column, Expression written) {
    Expression expression = UserTypes.qualifyCasts(draft, written);
    checkNodes(
        draft,
        expression,
        draft.isFeatureActive(ClusterFeature.ENUM_DEFAULTS)
            ? draft.getEnumTypes()
            : Column.listEnumTypes(List.of(column)));
    bindDefault(column, expression, ParameterTypes.createEmpty());
    return formatText(
        StringLiterals.convertToUtc(
            RegclassConstants.qualifyNames(draft, context.getDatabaseName(), expression),
            context.getTimeZone(),
            createDefaultProbe(column)),
        node -> qualifyCall(SequenceReferences.normalizeCall(draft, node)));
  }

  /**
   * Throws 0A000 if {@code expression} calls a stored function, or names an enum type that none of
   * {@code columns} has.
   */
  static void checkStorable(CatalogDraft draft, Expression expression, List<Column> columns) {
    refuseStoredCalls(draft, expression, "a constraint, an index, a generated column or USING");
    checkNodes(draft, expression, Column.listEnumTypes(columns));
  }

  private static void refuseStoredCalls(CatalogDraft draft, Expression expression, String usage) {
    for (Expression node : streamNodes(expression).toList()) {
      if (node instanceof Expression.FunctionCall call
          && draft.getBase().findObject(Routine.class, call.name().name()).isPresent()) {
        throw SqlException.createUnsupported(
            "the stored function %s in %s".formatted(call.name(), usage));
      }
    }
  }

  private static void checkNodes(
      CatalogDraft draft, Expression expression, List<EnumType> enumTypes) {
    for (Expression node : streamNodes(expression).toList()) {
      ExpressionAdditions.checkNode(draft, node);
      NameScope scope = draft.getScope().getStoredScope();
      if (node instanceof Expression.Cast cast
          && UserTypes.findDomain(draft::getCatalog, scope, cast.type()) != null) {
        throw SqlException.createUnsupported("a stored cast to the domain " + cast.type().name());
      }
      if (node instanceof Expression.Cast cast
          && UserTypes.findType(draft.getCatalog(), scope, cast.type()) instanceof EnumType type
          && enumTypes.stream().noneMatch(other -> other.id() == type.id())) {
        throw SqlException.createUnsupported(
            "a stored cast to the enum %s without a column of that type".formatted(type.name()));
      }
    }
  }

  ConversionBuilder createConversionBuilder(Table source) {
    return new ConversionBuilder(draft, functions, context, source);
  }

  /** Returns the type that a default has before it is converted to that of its column. */
  SqlType resolveDefaultType(Column column, Expression expression) {
    return createDefaultBinder(column, ParameterTypes.createEmpty()).bind(expression).type();
  }

  /** Returns whether the column's default may give each row another value. */
  boolean hasVolatileDefault(Column column) {
    BoundExpression bound = bindStoredDefault(column);
    return bound != null && (bound.isVolatile() || bound.containsMatch(NEXT_VALUE::equals));
  }

  /** Evaluates a new column's default once, for all existing rows. Returns null for NULL. */
  byte @Nullable [] encodeMissingValue(Column column) {
    BoundExpression bound = bindStoredDefault(column);
    Object value = bound == null ? null : bound.evaluate(new Object[0], context);
    if (value == null) {
      return null;
    }
    var writer = new ByteWriter();
    ValueCodec.writeValue(writer, column.type().dataType(), value);
    return writer.toByteArray();
  }

  private @Nullable BoundExpression bindStoredDefault(Column column) {
    String text = column.findEffectiveDefault();
    if (text == null) {
      return null;
    }
    Expression expression = SqlParser.parseExpression(text);
    // Writers fill the column before the block's new types are published.
    checkNodes(draft, expression, Column.listEnumTypes(List.of(column)));
    if (streamNodes(expression)
        .anyMatch(node -> findRoutine(node, ParameterTypes.createEmpty()) != null)) {
      throw SqlException.createUnsupported("adding a column whose default calls a stored function")
          .withField(
              SqlException.Field.HINT,
              "Add the column, set its default, and then update the existing rows.");
    }
    return bindDefault(column, expression, ParameterTypes.createEmpty());
  }

  private BoundExpression bindDefault(
      Column column, Expression expression, ParameterTypes parameters) {
    ExpressionBinder binder = createDefaultBinder(column, parameters);
    return binder.getCoercer().coerceToColumn(binder.bind(expression), column);
  }

  private ExpressionBinder createDefaultBinder(Column column, ParameterTypes parameters) {
    BindingScope scope = node -> bindDefaultNode(node, parameters);
    return new ExpressionBinder(
        functions,
        parameters,
        scope.withEnumTypes(() -> column.listDefaultTypes(draft.getEnumTypes())));
  }

  private @Nullable BoundExpression bindDefaultNode(Expression node, ParameterTypes parameters) {
    if (node instanceof ColumnReference) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot use column reference in DEFAULT expression");
    }
    if (SequenceReferences.isNextValueCall(node)) {
      return NEXT_VALUE;
    }
    RoutineResolver.Match match = findRoutine(node, parameters);
    if (match != null && match.routine().returnsSet()) {
      throw SqlException.createUnsupported("a set-returning function in DEFAULT");
    }
    return match == null
        ? null
        : new BoundSlot(1, createResolver(draft, functions).getResultType(match.routine()), -1);
  }

  private RoutineResolver.@Nullable Match findRoutine(Expression node, ParameterTypes parameters) {
    BindingScope scope = argument -> bindDefaultNode(argument, parameters);
    return node instanceof Expression.FunctionCall call
        ? createResolver(draft, functions)
            .findCall(
                call,
                new ExpressionBinder(
                    functions, parameters, scope.withEnumTypes(draft::getEnumTypes)))
        : null;
  }

  private static RoutineResolver createResolver(CatalogDraft draft, FunctionRegistry functions) {
    return new RoutineResolver(functions, draft::getCatalog, draft.getScope());
  }

  /** Gives a call of a stored function its schema, so that no search path changes it. */
  private Expression qualifyCall(Expression node) {
    RoutineResolver.Match match = findRoutine(node, ParameterTypes.createEmpty());
    return match != null && node instanceof Expression.FunctionCall call
        ? call.withName(
            CatalogRelation.qualifyName(match.routine().namespace(), match.routine().name()))
        : node;
  }

  /** Also finds a column that is not public yet, because its CHECK is validated before it is. */
  static BoundColumn bindColumn(String tableName, List<Column> columns, ColumnReference reference) {
    QualifiedName qualifier = reference.table();
    if (qualifier != null && !qualifier.name().equals(tableName)) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE,
          "missing FROM-clause entry for table \"%s\"".formatted(qualifier.name()));
    }
    Column column =
        columns.reversed().stream()
            .filter(
                candidate ->
                    candidate.name().equals(reference.name())
                        && candidate.state().isWritable()
                        && !candidate.hidden())
            .findFirst()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \"%s\" does not exist".formatted(reference.name())));
    return new BoundColumn(column.id(), SqlType.of(column.type()), column.type().modifier());
  }

  /** Parses the text once, because its parentheses can exceed a limit that the original did not. */
  static String formatText(Expression expression, UnaryOperator<Expression> substitution) {
    String text =
        SqlFormatter.formatExpression(
            expression,
            node -> {
              Expression result = substitution.apply(node);
              return result instanceof Expression.Cast cast
                  ? new Expression.Cast(cast.operand(), cast.type().omitPublicSchema())
                  : result;
            });
    SqlParser.parseExpression(text);
    return text;
  }
}
