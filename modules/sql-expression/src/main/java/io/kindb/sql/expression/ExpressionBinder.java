package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.Numerics;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Turns parsed expressions into {@link BoundExpression}s within one {@link BindingScope}. The depth
 * and size of an expression are bounded here, so that all later traversals are too.
 */
public final class ExpressionBinder {
  private static final int MAX_DEPTH = 500;
  private static final int MAX_NODE_COUNT = 1_000_000;
  private static final Set<String> CODE_POINT_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic");
  private static final ScalarFunction NOT =
      new ScalarFunction(
          Signature.of("NOT", SqlType.BOOLEAN, SqlType.BOOLEAN),
          Volatility.IMMUTABLE,
          true,
          arguments -> !arguments.getBoolean(0));

  private final ParameterTypes parameterTypes;
  private final BindingScope scope;
  private final TypeCoercer coercer;
  private final ComparisonBinder comparisons;
  private final CallResolver calls;
  private final FunctionCallBinder functionCalls;
  private final ArrayBinder arrays;

  /**
   * The fields of rows that were bound in advance: parameters, and the columns of an expanded
   * {@code table.*} that their names do not identify.
   */
  private final IdentityHashMap<Expression, BoundExpression> boundFields = new IdentityHashMap<>(0);

  private int depth;
  private int nodeCount;

  public ExpressionBinder(
      FunctionRegistry registry, ParameterTypes parameterTypes, BindingScope scope) {
    this.parameterTypes = parameterTypes;
    this.scope = scope;
    coercer = new TypeCoercer(registry, parameterTypes);
    comparisons = new ComparisonBinder(coercer);
    calls = new CallResolver(registry, coercer);
    functionCalls = new FunctionCallBinder(registry, coercer, comparisons, calls);
    arrays = new ArrayBinder(coercer, comparisons, calls);
  }

  public TypeCoercer getCoercer() {
    return coercer;
  }

  public ComparisonBinder getComparisons() {
    return comparisons;
  }

  public CallResolver getCalls() {
    return calls;
  }

  /** Binds {@code node}. A bare string literal, NULL or parameter may have the unknown type. */
  public BoundExpression bind(Expression node) {
    nodeCount = depth == 0 ? 1 : nodeCount + 1;
    if (depth == MAX_DEPTH || nodeCount > MAX_NODE_COUNT) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "expression exceeds " + MAX_DEPTH + " levels or " + MAX_NODE_COUNT + " nodes");
    }
    depth++;
    try {
      BoundExpression intercepted =
          boundFields.containsKey(node) ? boundFields.get(node) : scope.intercept(node);
      if (intercepted != null) {
        return intercepted;
      }
      Expression rewritten = PredicateRewriter.rewrite(node, this::expandStars);
      if (rewritten == null) {
        return bindNode(node);
      }
      bindRowParameters(node);
      return bind(rewritten);
    } finally {
      depth--;
    }
  }

  /**
   * PostgreSQL binds all fields of a predicate's rows before a comparison gives a parameter its
   * type.
   */
  private void bindRowParameters(Expression predicate) {
    List<Expression> operands =
        switch (predicate) {
          case Expression.BinaryOperation(_, var left, var right) -> List.of(left, right);
          case Expression.IsDistinct(var left, var right, _) -> List.of(left, right);
          case Expression.InList(var operand, var values, _) ->
              Stream.concat(Stream.of(operand), values.stream()).toList();
          default -> List.of();
        };
    for (Expression operand : operands) {
      if (operand instanceof Expression.RowConstructor(List<Expression> fields)) {
        for (Expression field : fields) {
          Expression value = field instanceof Expression.Cast cast ? cast.operand() : field;
          if (value instanceof Expression.Parameter) {
            boundFields.put(field, bind(field));
          }
        }
      }
    }
  }

  /** Binds the boolean argument of a {@code construct} such as WHERE. */
  public BoundExpression bindCondition(Expression node, String construct) {
    return coercer.coerceArgument(bind(node), SqlType.BOOLEAN, construct);
  }

  public List<BoundExpression> bindAll(List<Expression> nodes) {
    var bound = new ArrayList<BoundExpression>(nodes.size());
    for (Expression node : nodes) {
      bound.add(bind(node));
    }
    return bound;
  }

  private BoundExpression bindNode(Expression node) {
    return switch (node) {
      case Expression.NamedArgument(String name, _) ->
          throw SqlException.createUnsupported(
              "the named argument \"%s\" of a function that is not a stored one".formatted(name));
      case Expression.Literal literal -> bindLiteral(literal);
      case Expression.Parameter(int number) -> parameterTypes.bindParameter(number);
      case Expression.UnaryOperation(String operator, Expression operand) ->
          calls.resolveCall(operator, List.of(bind(operand)));
      case Expression.BinaryOperation operation -> bindBinaryOperation(operation);
      case Expression.And(List<Expression> operands) ->
          BoundAnd.combine(bindConditions(operands, "AND"));
      case Expression.Or(List<Expression> operands) ->
          operands.size() == 1
              ? bind(operands.getFirst())
              : new BoundOr(bindConditions(operands, "OR"));
      case Expression.Not(Expression operand) -> negate(bindCondition(operand, "NOT"));
      case Expression.Is test -> bindTest(test);
      case Expression.IsDistinct test ->
          comparisons.bindIsDistinct(bind(test.left()), bind(test.right()));
      case Expression.InList list ->
          comparisons.bindInList(bind(list.operand()), bindAll(list.values()));
      case Expression.ArrayComparison comparison ->
          arrays.bindQuantified(
              comparison.operator(),
              comparison.all(),
              bind(comparison.left()),
              bind(comparison.array()));
      case Expression.ArrayConstructor(List<Expression> elements) ->
          arrays.bindConstructor(bindAll(elements));
      case Expression.Subscript subscript -> bindSubscripts(subscript);
      case Expression.Cast cast -> bindCast(cast);
      case Expression.Collate collate -> bindCollate(collate);
      case Expression.Case choice -> bindCase(choice);
      case Expression.FunctionCall call -> functionCalls.bindCall(call, bindAll(call.arguments()));
      case Expression.ColumnReference column ->
          throw new SqlException(
              SqlState.UNDEFINED_COLUMN, "column \"" + column.name() + "\" does not exist");
      case Expression.Default _ ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "DEFAULT is not allowed in this context");
      case Expression.Exists _,
          Expression.ScalarSubquery _,
          Expression.ArraySubquery _,
          Expression.SubqueryComparison _ ->
          throw SqlException.createUnsupported("a subquery in this context");
      case Expression.FieldSelection(Expression row, String field) ->
          RowValues.selectField(bind(row), field);
      case Expression.RowConstructor(List<Expression> fields) -> bindRow(fields);
      case Expression.Star _ -> throw SqlException.createUnsupported("\"*\" in this context");
      case Expression.Between _ ->
          throw new IllegalStateException("BETWEEN is rewritten before it is bound");
    };
  }

  private BoundConstant bindNumeric(String text) {
    return coercer.countLiteral(text, new BoundConstant(Numerics.parse(text), SqlType.NUMERIC));
  }

  private BoundConstant bindLiteral(Expression.Literal literal) {
    return switch (literal.kind()) {
      case NULL -> new BoundConstant(null, SqlType.UNKNOWN);
      case STRING -> new BoundConstant(literal.text(), SqlType.UNKNOWN);
      case BOOLEAN -> new BoundConstant(Boolean.parseBoolean(literal.text()), SqlType.BOOLEAN);
      case DECIMAL -> bindNumeric(literal.text());
      case INTEGER -> {
        try {
          long value = Long.parseLong(literal.text());
          yield new BoundConstant(value, value == (int) value ? SqlType.INTEGER : SqlType.BIGINT);
        } catch (NumberFormatException _) {
          yield bindNumeric(literal.text());
        }
      }
    };
  }

  private BoundExpression bindBinaryOperation(Expression.BinaryOperation operation) {
    BoundExpression left = bind(operation.left());
    BoundExpression right = bind(operation.right());
    ComparisonOperator comparison = ComparisonOperator.findBySymbol(operation.operator());
    return comparison == null
        ? calls.resolveCall(operation.operator(), List.of(left, right))
        : comparisons.bindComparison(comparison, left, right);
  }

  private List<BoundExpression> bindConditions(List<Expression> nodes, String construct) {
    var conditions = new ArrayList<BoundExpression>(nodes.size());
    for (Expression node : nodes) {
      conditions.add(bindCondition(node, construct));
    }
    return conditions;
  }

  private static BoundExpression negate(BoundExpression condition) {
    return ConstantFolder.fold(new BoundCall(NOT, List.of(condition), SqlType.BOOLEAN));
  }

  private BoundExpression bindTest(Expression.Is test) {
    String construct = (test.negated() ? "IS NOT " : "IS ") + test.test();
    return switch (test.test()) {
      case NULL -> {
        if (test.operand() instanceof Expression.RowConstructor row) {
          yield BoundAnd.combine(
              bindAll(expandStars(row).fields()).stream()
                  .map(field -> ConstantFolder.fold(new BoundNullTest(field, test.negated())))
                  .toList());
        }
        BoundExpression operand = bind(test.operand());
        yield operand.type().isRow()
            ? RowValues.testNull(operand, test.negated())
            : ConstantFolder.fold(new BoundNullTest(operand, test.negated()));
      }
      case UNKNOWN -> new BoundNullTest(bindCondition(test.operand(), construct), test.negated());
      case TRUE, FALSE -> {
        BoundConstant expected =
            test.test() == Expression.Is.Test.TRUE ? BoundConstant.TRUE : BoundConstant.FALSE;
        BoundExpression differs =
            comparisons.bindIsDistinct(bindCondition(test.operand(), construct), expected);
        yield test.negated() ? differs : negate(differs);
      }
    };
  }

  private BoundExpression bindCast(Expression.Cast cast) {
    ModifiedType target = ModifiedType.resolve(cast.type(), scope::getEnumTypes);
    BoundExpression operand =
        target.type().isArray()
                && cast.operand() instanceof Expression.ArrayConstructor(List<Expression> elements)
            ? arrays.bindTypedConstructor(bindAll(elements), target.type())
            : bind(cast.operand());
    if (operand.type().getLowerBound() == 0 && target.type().isArray()) {
      target = new ModifiedType(target.type().withZeroLowerBound(), target.modifier());
    }
    return coercer.coerce(operand, target, CastContext.EXPLICIT);
  }

  /** Replaces each {@code table.*} among the fields of {@code row} with that table's columns. */
  private Expression.RowConstructor expandStars(Expression.RowConstructor row) {
    var fields = new ArrayList<Expression>();
    for (Expression field : row.fields()) {
      if (field instanceof Expression.Star star) {
        BoundExpression wholeRow = bind(star);
        List<String> names = wholeRow.type().getFields().stream().map(SqlType.Field::name).toList();
        for (int index = 0; index < names.size(); index++) {
          String name = names.get(index);
          fields.add(new Expression.ColumnReference(star.table(), name));
          if (names.indexOf(name) != names.lastIndexOf(name)) {
            boundFields.put(fields.getLast(), RowValues.selectField(wholeRow, index));
          }
        }
      } else {
        fields.add(field);
      }
    }
    return new Expression.RowConstructor(fields);
  }

  /** Adjacent subscripts of an array name its dimensions, and no array has more than one. */
  private BoundExpression bindSubscripts(Expression.Subscript last) {
    var subscripts = new ArrayDeque<>(List.of(last));
    while (subscripts.getFirst().followsSubscript()
        && subscripts.getFirst().array() instanceof Expression.Subscript previous) {
      subscripts.addFirst(previous);
    }
    BoundExpression result = bind(subscripts.getFirst().array());
    if (result.type().isArray() && subscripts.size() > 1) {
      return new BoundConstant(null, result.type().getElementType());
    }
    for (Expression.Subscript subscript : subscripts) {
      result = arrays.bindSubscript(result, bind(subscript.index()));
    }
    return result;
  }

  private BoundExpression bindRow(List<Expression> fields) {
    if (fields.stream().anyMatch(Expression.Star.class::isInstance)) {
      throw SqlException.createUnsupported("expanding \"table.*\" in a row constructor");
    }
    return RowValues.createRow(
        IntStream.rangeClosed(1, fields.size()).mapToObj(number -> "f" + number).toList(),
        bindAll(fields).stream().map(coercer::resolveUnknown).toList());
  }

  private BoundExpression bindCollate(Expression.Collate collate) {
    if (!CODE_POINT_COLLATIONS.contains(collate.collation())) {
      throw SqlException.createUnsupported("the collation \"" + collate.collation() + "\"");
    }
    BoundExpression operand = bind(collate.operand());
    if (operand.type() != SqlType.UNKNOWN
        && operand.type().getScalarType().getCategory() != TypeCategory.STRING) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + operand.type().getSqlName());
    }
    return operand;
  }

  private BoundExpression bindCase(Expression.Case choice) {
    BoundExpression subject =
        choice.operand() == null ? null : coercer.resolveUnknown(bind(choice.operand()));
    var tests = new ArrayList<BoundExpression>();
    var results = new ArrayList<BoundExpression>();
    // The first use of a parameter decides its type, so the branches are bound in textual order.
    for (Expression.Case.When branch : choice.branches()) {
      BoundExpression test =
          subject == null
              ? bindCondition(branch.condition(), "CASE/WHEN")
              : bind(branch.condition());
      if (subject != null
          && test instanceof BoundParameter parameter
          && parameterTypes.isUntyped(parameter)) {
        test = comparisons.convertPair(ComparisonOperator.EQUAL, subject, test).getLast();
      }
      tests.add(test);
      results.add(bind(branch.result()));
    }
    var conditions =
        new ArrayDeque<>(
            subject == null
                ? tests.stream().map(List::of).toList()
                : comparisons.convertPairs(new BoundSimpleCase.Subject(subject.type()), tests));
    // The ELSE result comes first, because it has the most weight in the choice of the type.
    results.addFirst(
        bind(Objects.requireNonNullElse(choice.elseResult(), Expression.Literal.NULL)));
    List<BoundExpression> converted = coercer.coerceToCommonType(results, "CASE");
    var operands = new ArrayList<BoundExpression>();
    if (subject != null) {
      operands.add(subject);
    }
    for (BoundExpression result : converted.subList(1, converted.size())) {
      operands.addAll(conditions.remove());
      operands.add(result);
    }
    operands.add(converted.getFirst());
    return TypeCoercer.keepCommonModifier(
        subject != null ? new BoundSimpleCase(operands) : new BoundCase(operands), converted);
  }
}
