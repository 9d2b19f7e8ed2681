package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NUMERIC;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.SMALLINT;

import io.kindb.sql.type.Floats;
import io.kindb.sql.type.Integers;
import io.kindb.sql.type.Numerics;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** The arithmetic and bitwise operators on numbers. Overflow is an error, never a wraparound. */
final class ArithmeticOperators {
  static final List<SqlType> INTEGER_TYPES = List.of(SMALLINT, INTEGER, BIGINT);
  private static final List<SqlType> FLOAT_TYPES = List.of(REAL, DOUBLE);

  private ArithmeticOperators() {}

  static void register(FunctionRegistry registry) {
    for (SqlType left : INTEGER_TYPES) {
      registerSingleWidthOperators(registry, left);
      for (SqlType right : INTEGER_TYPES) {
        addIntegerOperator(registry, "+", left, right, Math::addExact);
        addIntegerOperator(registry, "-", left, right, Math::subtractExact);
        addIntegerOperator(registry, "*", left, right, Math::multiplyExact);
        addIntegerOperator(
            registry,
            "/",
            left,
            right,
            (dividend, divisor) -> Math.divideExact(dividend, checkDivisor(divisor)));
      }
    }
    for (SqlType left : FLOAT_TYPES) {
      registry.addImmutable(Signature.of("-", left, left), arguments -> -arguments.getDouble(0));
      registry.addImmutable(Signature.of("+", left, left), arguments -> arguments.getValue(0));
      registry.addImmutable(
          Signature.of("abs", left, left), arguments -> Math.abs(arguments.getDouble(0)));
      for (SqlType right : FLOAT_TYPES) {
        registerFloatOperators(registry, left, right);
      }
    }
    registerNumericOperators(registry);
  }

  static double addFloats(SqlType type, double left, double right) {
    return Floats.checkRange(
        type, left + right, Double.isInfinite(left) || Double.isInfinite(right), true);
  }

  private static void registerSingleWidthOperators(FunctionRegistry registry, SqlType type) {
    for (String name : List.of("%", "mod")) {
      addIntegerOperator(
          registry, name, type, type, (dividend, divisor) -> dividend % checkDivisor(divisor));
    }
    addIntegerOperator(registry, "&", type, type, (left, right) -> left & right);
    addIntegerOperator(registry, "|", type, type, (left, right) -> left | right);
    addIntegerOperator(registry, "#", type, type, (left, right) -> left ^ right);
    addUnaryIntegerOperator(registry, "+", type, value -> value);
    addUnaryIntegerOperator(registry, "-", type, Math::negateExact);
    addUnaryIntegerOperator(registry, "~", type, value -> ~value);
    addUnaryIntegerOperator(registry, "abs", type, Math::absExact);
    registry.addImmutable(
        Signature.of("<<", type, type, INTEGER),
        arguments ->
            switch (type.getKind()) {
              case SMALLINT -> (long) (short) (arguments.getInt(0) << arguments.getInt(1));
              case INTEGER -> (long) (arguments.getInt(0) << arguments.getInt(1));
              default -> arguments.getLong(0) << arguments.getInt(1);
            });
    registry.addImmutable(
        Signature.of(">>", type, type, INTEGER),
        arguments ->
            type == BIGINT
                ? arguments.getLong(0) >> arguments.getInt(1)
                : (long) (arguments.getInt(0) >> arguments.getInt(1)));
  }

  private static void addUnaryIntegerOperator(
      FunctionRegistry registry, String name, SqlType type, LongUnaryOperator operation) {
    LongBinaryOperator binaryForm = (value, _) -> operation.applyAsLong(value);
    registry.addImmutable(
        Signature.of(name, type, type),
        arguments -> applyChecked(type, binaryForm, arguments.getLong(0), 0));
  }

  private static void addIntegerOperator(
      FunctionRegistry registry,
      String name,
      SqlType left,
      SqlType right,
      LongBinaryOperator operation) {
    SqlType type = left.getLength() > right.getLength() ? left : right;
    registry.addImmutable(
        Signature.of(name, type, left, right),
        arguments -> applyChecked(type, operation, arguments.getLong(0), arguments.getLong(1)));
  }

  private static long applyChecked(
      SqlType type, LongBinaryOperator operation, long left, long right) {
    try {
      return Integers.checkRange(type, operation.applyAsLong(left, right));
    } catch (ArithmeticException _) {
      throw TypeErrors.createOutOfRange(type);
    }
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw TypeErrors.createDivisionByZero();
    }
    return divisor;
  }

  private static void registerFloatOperators(
      FunctionRegistry registry, SqlType leftType, SqlType rightType) {
    SqlType type = leftType == rightType ? leftType : DOUBLE;
    BiConsumer<String, DoubleBinaryOperator> addOperator =
        (name, operation) ->
            registry.addImmutable(
                Signature.of(name, type, leftType, rightType),
                arguments ->
                    operation.applyAsDouble(arguments.getDouble(0), arguments.getDouble(1)));
    addOperator.accept("+", (left, right) -> addFloats(type, left, right));
    addOperator.accept("-", (left, right) -> addFloats(type, left, -right));
    addOperator.accept(
        "*",
        (left, right) ->
            Floats.checkRange(
                type,
                left * right,
                Double.isInfinite(left) || Double.isInfinite(right),
                left == 0 || right == 0));
    addOperator.accept(
        "/",
        (left, right) -> {
          if (right == 0 && !Double.isNaN(left)) {
            throw TypeErrors.createDivisionByZero();
          }
          return Floats.checkRange(
              type, left / right, Double.isInfinite(left), left == 0 || Double.isInfinite(right));
        });
  }

  private static void registerNumericOperators(FunctionRegistry registry) {
    addNumericOperator(registry, "+", BigDecimal::add);
    addNumericOperator(registry, "-", BigDecimal::subtract);
    addNumericOperator(
        registry,
        "*",
        (left, right) ->
            Numerics.round(
                left.multiply(right), (long) left.scale() + right.scale(), RoundingMode.HALF_UP));
    addNumericOperator(registry, "/", Numerics::divide);
    addNumericOperator(registry, "div", ArithmeticOperators::divideToInteger);
    for (String name : List.of("%", "mod")) {
      addNumericOperator(
          registry,
          name,
          (left, right) -> left.subtract(divideToInteger(left, right).multiply(right)));
    }
    registry.addImmutable(Signature.of("+", NUMERIC, NUMERIC), arguments -> arguments.getValue(0));
    registry.addImmutable(
        Signature.of("-", NUMERIC, NUMERIC), arguments -> arguments.getNumeric(0).negate());
    registry.addImmutable(
        Signature.of("abs", NUMERIC, NUMERIC), arguments -> arguments.getNumeric(0).abs());
  }

  private static void addNumericOperator(
      FunctionRegistry registry, String name, BinaryOperator<BigDecimal> operation) {
    registry.addImmutable(
        Signature.of(name, NUMERIC, NUMERIC, NUMERIC),
        arguments ->
            Numerics.checkRange(operation.apply(arguments.getNumeric(0), arguments.getNumeric(1))));
  }

  private static BigDecimal divideToInteger(BigDecimal dividend, BigDecimal divisor) {
    checkDivisor(divisor.signum());
    return dividend.divide(divisor, 0, RoundingMode.DOWN);
  }
}
