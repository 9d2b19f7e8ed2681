package io.kindb.sql.ddl;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ArrayComparison;
import io.kindb.sql.ast.Expression.ArrayConstructor;
import io.kindb.sql.ast.Expression.Between;
import io.kindb.sql.ast.Expression.BinaryOperation;
import io.kindb.sql.ast.Expression.Cast;
import io.kindb.sql.ast.Expression.InList;
import io.kindb.sql.ast.Expression.IsDistinct;
import io.kindb.sql.ast.Expression.Literal;
import io.kindb.sql.ast.Expression.RowConstructor;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.expression.TypeCoercer;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Writes out the implicit casts of a stored expression before the type of a column changes. The
 * expression then keeps its meaning as in PostgreSQL: {@code price / 2} remains a numeric division
 * when {@code price} becomes an integer.
 */
public final class ImplicitCasts {
  private final FunctionRegistry functions;
  private final BindingScope scope;
  private final IdentityHashMap<Expression, SqlType> targetsByOperand = new IdentityHashMap<>();

  private ImplicitCasts(FunctionRegistry functions, BindingScope scope) {
    this.functions = functions;
    this.scope = scope;
  }

  /** Returns the text of {@code expression}, with the casts that it gets in {@code scope}. */
  static String formatWithCasts(
      FunctionRegistry functions, BindingScope scope, Expression expression) {
    var casts = new ImplicitCasts(functions, scope);
    casts.collectCasts(expression);
    return StoredExpressions.formatText(expression, casts::addCast);
  }

  /**
   * Returns the stored {@code text} of an expression on {@code table} with its casts from one array
   * type to another, which the operators of release 0.2.0 inserted.
   */
  public static String addArrayCasts(Table table, String text) {
    if (table.columns().stream().noneMatch(column -> SqlType.of(column.type()).isArray())) {
      return text;
    }
    Expression expression = SqlParser.parseExpression(text);
    var casts =
        new ImplicitCasts(
            BoundIndex.FUNCTIONS, StoredExpressions.createRowScope(table, expression));
    StoredExpressions.streamNodes(expression)
        .filter(
            node ->
                isOperator(node)
                    || (node instanceof Expression.FunctionCall call
                        && call.name().name().equals("nullif")))
        .forEach(node -> casts.collectArrayCasts(listOperands(node)));
    return casts.targetsByOperand.isEmpty()
        ? text
        : SqlFormatter.formatExpression(expression, casts::addCast);
  }

  /** Gives {@code operands} their common type if all are arrays. */
  private void collectArrayCasts(List<Expression> operands) {
    List<SqlType> types;
    try {
      types = operands.stream().map(operand -> bind(scope, operand).type()).toList();
    } catch (SqlException _) {
      return; // An earlier release accepted it, and the catalog must stay readable.
    }
    SqlType commonType =
        !types.isEmpty() && types.stream().allMatch(SqlType::isArray)
            ? TypeCoercer.findCommonType(types)
            : null;
    for (int index = 0; commonType != null && index < types.size(); index++) {
      if (types.get(index).getOid() != commonType.getOid()) {
        targetsByOperand.put(operands.get(index), commonType);
      }
    }
  }

  private void collectCasts(Expression node) {
    if (node instanceof Cast cast) {
      // The cast already gives its type to the operand, or to the elements of an array.
      (cast.operand() instanceof ArrayConstructor array
              ? array.elements()
              : List.of(cast.operand()))
          .forEach(this::collectCasts);
      return;
    }
    List<Expression> operands = listOperands(node);
    if (!operands.isEmpty()) {
      collectOperandCasts(node, operands);
      operands.forEach(this::collectCasts);
    }
  }

  /** Binds {@code node} over a slot for each operand, so that no cast is folded into a constant. */
  private void collectOperandCasts(Expression node, List<Expression> operands) {
    var slotsByOperand = new IdentityHashMap<Expression, BoundExpression>();
    boolean isOperator = isOperator(node);
    for (int index = 0; index < operands.size(); index++) {
      Expression operand = operands.get(index);
      SqlType type = bind(scope, operand).type();
      slotsByOperand.put(operand, new BoundSlot(index, type, -1));
      if (isOperator && type == SqlType.VARCHAR) {
        targetsByOperand.put(operand, SqlType.TEXT); // PostgreSQL has no operator for varchar.
      }
    }
    bind(slotsByOperand::get, node)
        .rewrite(
            bound -> {
              if (bound instanceof BoundCast cast
                  && cast.operand() instanceof BoundSlot slot
                  && !(isOperator && hasMixedOperators(slot.type(), cast.type()))) {
                targetsByOperand.put(operands.get(slot.index()), cast.type());
              }
              return null;
            });
  }

  private BoundExpression bind(BindingScope bindingScope, Expression node) {
    return new ExpressionBinder(functions, ParameterTypes.createEmpty(), bindingScope).bind(node);
  }

  /** The formatter passes the operand of the new cast here again. */
  private Expression addCast(Expression node) {
    SqlType type = targetsByOperand.remove(node);
    if (type == null) {
      return node;
    }
    return new Cast(node, ModifiedType.createTypeName(type));
  }

  /** Omits NULL, which has every type, and replaces a row with its fields. */
  private static List<Expression> listOperands(Expression node) {
    var operands = new ArrayList<Expression>();
    for (Expression child : node.getChildren()) {
      if (child instanceof RowConstructor) {
        operands.addAll(listOperands(child));
      } else if (!child.equals(Literal.NULL)) {
        operands.add(child);
      }
    }
    return operands;
  }

  private static boolean isOperator(Expression node) {
    return node instanceof BinaryOperation
        || node instanceof Between
        || node instanceof InList
        || node instanceof ArrayComparison
        || node instanceof IsDistinct;
  }

  /** Returns whether PostgreSQL's operators take the two types together, without a cast. */
  private static boolean hasMixedOperators(SqlType source, SqlType target) {
    return (source.isInteger() && target.isInteger())
        || (source.isFloat() && target.isFloat())
        || (source.getCategory() == TypeCategory.DATETIME
            && target.getCategory() == TypeCategory.DATETIME);
  }
}
