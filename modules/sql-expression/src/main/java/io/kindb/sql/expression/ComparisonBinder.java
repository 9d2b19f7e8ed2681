package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import io.kindb.sql.type.ValueOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;

/**
 * Binds comparisons. It converts an operand only if its values differ in class or order from the
 * other's, so that a column compared across integer widths or string types stays usable as a key.
 */
public final class ComparisonBinder {
  private static final int MAX_COPIED_NODE_COUNT = 20_000;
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
        sharesOrder(elementType, type) ? array : coerceWithSaturation(array, type.getArrayType());
    return ConstantFolder.fold(
        new BoundArrayComparison(
            operator, requiresAll, convertOperand(left, type), convertedArray));
  }

  /**
   * The candidates that read no column get a common type, if there are several. Each candidate is
   * then compared by itself, and those that convert the operand alike form one list.
   */
  BoundExpression bindInList(BoundExpression operand, List<BoundExpression> candidates) {

    var unifiedCandidates = new ArrayList<BoundExpression>();
    var columnCandidates = new ArrayList<BoundExpression>();
    for (BoundExpression candidate : candidates) {
      (candidate.containsMatch(BoundColumn.class::isInstance)
              ? columnCandidates
              : unifiedCandidates)
          .add(candidate);
    }
    var types = new ArrayList<>(TypeCoercer.getTypes(unifiedCandidates));
    types.addFirst(operand.type());
    SqlType commonType = unifiedCandidates.size() > 1 ? TypeCoercer.findCommonType(types) : null;
    if (commonType != null && !commonType.isArray()) {
      unifiedCandidates.replaceAll(
          candidate -> coercer.coerce(candidate, commonType, CastContext.IMPLICIT));
    }
    unifiedCandidates.addAll(columnCandidates);
    var listsByOperandType = new LinkedHashMap<SqlType, List<BoundExpression>>();
    for (BoundExpression candidate : unifiedCandidates) {
      List<BoundExpression> pair = convertPair(ComparisonOperator.EQUAL, operand, candidate);
      listsByOperandType
          .computeIfAbsent(pair.getFirst().type(), _ -> new ArrayList<>(pair.subList(0, 1)))
          .add(pair.getLast());
    }
    checkCopyCount(operand, listsByOperandType.size() - 1);
    List<BoundExpression> tests =
        listsByOperandType.values().stream().map(this::createInList).toList();
    return tests.size() == 1 ? tests.getFirst() : new BoundOr(tests);
  }

  /** {@code operands} holds the converted operand, then its candidates. */
  private BoundExpression createInList(List<BoundExpression> operands) {
    return ConstantFolder.fold(
        operands.size() == 2
            ? new BoundComparison(ComparisonOperator.EQUAL, operands.getFirst(), operands.getLast())
            : new BoundInList(
                operands.getFirst(),
                coercer.coerceToCommonType(operands.subList(1, operands.size()), "IN")));
  }

  BoundExpression bindIsDistinct(BoundExpression left, BoundExpression right) {
    return ConstantFolder.fold(
        new BoundCall(
            IS_DISTINCT, convertPair(ComparisonOperator.EQUAL, left, right), SqlType.BOOLEAN));
  }

  BoundExpression bindNullIf(BoundExpression left, BoundExpression right) {
    List<BoundExpression> operands = convertPair(ComparisonOperator.EQUAL, left, right);
    SqlType type = operands.getFirst().type();
    if (type != left.type() && (left.type() == SqlType.DATE || left.type() == SqlType.TIMESTAMP)) {
      // PostgreSQL compares these types without a cast, so the result keeps the first one.
      var subject = new BoundSimpleCase.Subject(left.type());
      List<BoundExpression> pair = convertPair(ComparisonOperator.EQUAL, subject, right);
      return new BoundSimpleCase(
          List.of(
              left,
              pair.getFirst(),
              pair.getLast(),
              new BoundConstant(null, left.type()),
              subject));
    }
    return ConstantFolder.fold(
        new BoundCall(NULL_IF, operands, type == SqlType.VARCHAR ? SqlType.TEXT : type));
  }

  /** Returns {@code subject} with each of {@code candidates}, converted so that they compare. */
  List<List<BoundExpression>> convertPairs(
      BoundExpression subject, List<BoundExpression> candidates) {

    return candidates.stream()
        .map(candidate -> convertPair(ComparisonOperator.EQUAL, subject, candidate))
        .toList();
  }

  /** Copies multiply when they are nested, and every later pass visits each. */
  private static void checkCopyCount(BoundExpression operand, int copyCount) {
    long[] nodeCount = {0};
    if (copyCount > 0
        && operand.containsMatch(_ -> ++nodeCount[0] * copyCount > MAX_COPIED_NODE_COUNT)) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "an operand that is compared in several types exceeds %d nodes"
              .formatted(MAX_COPIED_NODE_COUNT / copyCount));
    }
  }

  /** Returns {@code left} and {@code right}, converted so that they compare. */
  List<BoundExpression> convertPair(
      ComparisonOperator operator, BoundExpression left, BoundExpression right) {
    SqlType type = resolveComparisonType(operator, left.type(), right.type());
    CallResolver.checkArrayTypes(operator.getSymbol(), List.of(left.type(), right.type()));
    return List.of(convertOperand(left, type), convertOperand(right, type));
  }

  private BoundExpression convertOperand(BoundExpression operand, SqlType type) {
    if (sharesOrder(operand.type(), type)) {
      return operand;
    }
    return coerceWithSaturation(operand, type);
  }

  /** A value or element after the last timestamp has no cast, but it sorts just before infinity. */
  private BoundExpression coerceWithSaturation(BoundExpression operand, SqlType type) {
    BoundExpression converted = coercer.coerce(operand, type, CastContext.IMPLICIT);
    SqlType source = operand.type().getScalarType();
    if ((source != SqlType.DATE && source != SqlType.TIMESTAMP)
        || !(converted instanceof BoundCast)) {
      return converted;
    }
    Casts.Cast cast = Objects.requireNonNull(Casts.findCast(source, type.getScalarType()));
    Conversion conversion =
        (value, context) -> {
          try {
            return cast.conversion().convert(value, context);
          } catch (SqlException failure) {
            if (failure.getSqlState() != SqlState.DATETIME_FIELD_OVERFLOW) {
              throw failure;
            }
            return ((Number) value).longValue() < 0 ? Long.MIN_VALUE + 1 : Long.MAX_VALUE - 1;
          }
        };
    return new BoundCast(
        operand,
        type,
        -1,
        type.isArray()
            ? (value, context) -> Casts.convertElements((List<?>) value, conversion, context)
            : conversion);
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
    if (left == SqlType.TSQUERY_KEY || right == SqlType.TSQUERY_KEY) {
      return SqlType.TSQUERY_KEY;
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
