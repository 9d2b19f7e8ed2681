package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Binds comparisons. It converts an operand only if its values differ in class or order from the
 * other's, so that a column compared across integer widths or string types stays usable as a key.
 */
public final class ComparisonBinder {
  private static final ScalarFunction IS_DISTINCT =
      new ScalarFunction(
          Signature.of("IS DISTINCT FROM", SqlType.BOOLEAN, SqlType.ANY, SqlType.ANY),
          Volatility.IMMUTABLE,
          false,
          arguments -> !areEqual(arguments));
  private static final ScalarFunction NULL_IF =
      new ScalarFunction(
          Signature.of("nullif", SqlType.ANY_ELEMENT, SqlType.ANY, SqlType.ANY),
          Volatility.IMMUTABLE,
          false,
          arguments -> areEqual(arguments) ? null : arguments.findValue(0));

  private final TypeCoercer coercer;

  ComparisonBinder(TypeCoercer coercer) {
    this.coercer = coercer;
  }

  public BoundExpression bindComparison(
      ComparisonOperator operator, BoundExpression left, BoundExpression right) {
    List<BoundExpression> operands = convertPair(operator, left, right);
    return ConstantFolder.fold(new BoundComparison(operator, operands.get(0), operands.get(1)));
  }

  /** Binds {@code left operator ANY (array)}, or ALL if {@code requiresAll}. */
  public BoundExpression bindArrayComparison(
      ComparisonOperator operator,
      boolean requiresAll,
      BoundExpression left,
      BoundExpression array) {
    if (!array.type().isArray() && array.type() != SqlType.UNKNOWN) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    SqlType elementType = array.type().isArray() ? array.type().getElementType() : SqlType.UNKNOWN;
    SqlType type = resolveComparisonType(operator, left.type(), elementType);
    BoundExpression convertedArray =
        sharesOrder(elementType, type)
            ? array
            : coercer.coerce(array, type.getArrayType(), CastContext.IMPLICIT);
    return ConstantFolder.fold(
        new BoundArrayComparison(
            operator, requiresAll, convertOperand(left, type), convertedArray));
  }

  BoundExpression bindInList(BoundExpression operand, List<BoundExpression> candidates) {
    if (candidates.size() == 1) {
      return bindComparison(ComparisonOperator.EQUAL, operand, candidates.getFirst());
    }
    var operands = new ArrayList<>(candidates);
    operands.addFirst(operand);
    SqlType commonType = TypeCoercer.findCommonType(TypeCoercer.getTypes(operands));
    if (commonType == null) {
      return new BoundOr(
          candidates.stream()
              .map(candidate -> bindComparison(ComparisonOperator.EQUAL, operand, candidate))
              .toList());
    }
    List<BoundExpression> converted =
        convertForEquality(
            operand,
            candidates.stream()
                .map(candidate -> coercer.coerce(candidate, commonType, CastContext.IMPLICIT))
                .toList());
    return ConstantFolder.fold(
        new BoundInList(converted.getFirst(), List.copyOf(converted.subList(1, converted.size()))));
  }

  BoundExpression bindIsDistinct(BoundExpression left, BoundExpression right) {
    return ConstantFolder.fold(
        new BoundCall(
            IS_DISTINCT, convertPair(ComparisonOperator.EQUAL, left, right), SqlType.BOOLEAN));
  }

  BoundExpression bindNullIf(BoundExpression left, BoundExpression right) {
    List<BoundExpression> operands = convertPair(ComparisonOperator.EQUAL, left, right);
    SqlType type = operands.getFirst().type();
    return ConstantFolder.fold(
        new BoundCall(NULL_IF, operands, type == SqlType.VARCHAR ? SqlType.TEXT : type));
  }

  /** Returns {@code subject} followed by {@code candidates}, converted so that they compare. */
  List<BoundExpression> convertForEquality(
      BoundExpression subject, List<BoundExpression> candidates) {
    SqlType type = subject.type();
    for (BoundExpression candidate : candidates) {
      type = resolveComparisonType(ComparisonOperator.EQUAL, type, candidate.type());
    }
    var converted = new ArrayList<BoundExpression>();
    converted.add(convertOperand(subject, type));
    for (BoundExpression candidate : candidates) {
      converted.add(convertOperand(candidate, type));
    }
    return converted;
  }

  private List<BoundExpression> convertPair(
      ComparisonOperator operator, BoundExpression left, BoundExpression right) {
    SqlType type = resolveComparisonType(operator, left.type(), right.type());
    return List.of(convertOperand(left, type), convertOperand(right, type));
  }

  private BoundExpression convertOperand(BoundExpression operand, SqlType type) {
    return sharesOrder(operand.type(), type)
        ? operand
        : coercer.coerce(operand, type, CastContext.IMPLICIT);
  }

  private static boolean areEqual(Arguments arguments) {
    return ValueOrder.compareNullsLast(
            arguments.getType(0), arguments.findValue(0), arguments.findValue(1))
        == 0;
  }

  private static SqlType resolveComparisonType(
      ComparisonOperator operator, SqlType left, SqlType right) {
    SqlType type =
        TypeCoercer.findCommonType(
            List.of(replaceObjectReference(left), replaceObjectReference(right)));
    if (left.getCategory() == TypeCategory.STRING && right.getCategory() == TypeCategory.STRING) {
      List<SqlType> types = List.of(left, right);
      return types.contains(SqlType.CHAR)
              && List.of(SqlType.CHAR, SqlType.VARCHAR).containsAll(types)
          ? SqlType.CHAR
          : SqlType.TEXT;
    }
    if (List.of(left, right).containsAll(List.of(SqlType.TIME, SqlType.INTERVAL))) {
      return SqlType
          .INTERVAL; // The only implicit cast between categories that a comparison can use.
    }
    if (type == null || !type.isComparable()) {
      throw CallResolver.createUndefinedError(operator.getSymbol(), List.of(left, right));
    }
    if (type == SqlType.REAL
        && left != right
        && left != SqlType.UNKNOWN
        && right != SqlType.UNKNOWN) {
      return SqlType.DOUBLE;
    }
    return type == SqlType.VARCHAR ? SqlType.TEXT : type;
  }

  private static SqlType replaceObjectReference(SqlType type) {
    return type.isObjectReference() ? SqlType.OID : type;
  }

  private static boolean sharesOrder(SqlType left, SqlType right) {
    return left == right
        || (left.isInteger() && right.isInteger())
        || (left.isFloat() && right.isFloat())
        || (isUnpaddedString(left) && isUnpaddedString(right));
  }

  private static boolean isUnpaddedString(SqlType type) {
    return type.getCategory() == TypeCategory.STRING && type != SqlType.CHAR;
  }
}
