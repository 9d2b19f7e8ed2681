package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NUMERIC;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.Floats;
import io.kindb.sql.type.Numerics;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** Rounding, powers, logarithms and random numbers. */
final class MathFunctions {
  private MathFunctions() {}

  static void register(FunctionRegistry registry) {
    registerRounding(registry);
    for (String name : List.of("^", "power", "pow")) {
      registry.addImmutable(
          Signature.of(name, DOUBLE, DOUBLE, DOUBLE),
          arguments -> computePower(arguments.getDouble(0), arguments.getDouble(1)));
      registry.addImmutable(
          Signature.of(name, NUMERIC, NUMERIC, NUMERIC),
          arguments -> computePower(arguments.getNumeric(0), arguments.getNumeric(1)));
    }
    addFloatFunction(registry, "sqrt", value -> Math.sqrt(checkRadicand(value)));
    registry.addImmutable(
        Signature.of("sqrt", NUMERIC, NUMERIC),
        arguments -> computeSquareRoot(arguments.getNumeric(0)));
    addTranscendental(
        registry,
        "exp",
        value ->
            Floats.checkRange(
                DOUBLE, Math.exp(value), Double.isInfinite(value), Double.isInfinite(value)));
    addTranscendental(registry, "ln", value -> Math.log(checkLogarithmArgument(value)));
    addTranscendental(registry, "log", value -> Math.log10(checkLogarithmArgument(value)));
    registry.addImmutable(Signature.of("pi", DOUBLE), _ -> Math.PI);
    registry.addVolatile(
        Signature.of("random", DOUBLE),
        arguments -> arguments.getContext().getRandom().nextDouble());
  }

  private static void registerRounding(FunctionRegistry registry) {
    addRounding(registry, "round", Math::rint, RoundingMode.HALF_UP);
    addRounding(
        registry,
        "trunc",
        value -> value < 0 ? Math.ceil(value) : Math.floor(value),
        RoundingMode.DOWN);
    addRounding(registry, "floor", Math::floor, RoundingMode.FLOOR);
    addRounding(registry, "ceil", Math::ceil, RoundingMode.CEILING);
    addRounding(registry, "ceiling", Math::ceil, RoundingMode.CEILING);
    registry.addImmutable(
        Signature.of("round", NUMERIC, NUMERIC, INTEGER),
        arguments ->
            Numerics.round(arguments.getNumeric(0), arguments.getLong(1), RoundingMode.HALF_UP));
    registry.addImmutable(
        Signature.of("trunc", NUMERIC, NUMERIC, INTEGER),
        arguments ->
            Numerics.round(arguments.getNumeric(0), arguments.getLong(1), RoundingMode.DOWN));
    addFloatFunction(registry, "sign", value -> Double.isNaN(value) ? 0 : Math.signum(value) + 0.0);
    registry.addImmutable(
        Signature.of("sign", NUMERIC, NUMERIC),
        arguments -> BigDecimal.valueOf(arguments.getNumeric(0).signum()));
  }

  private static void addRounding(
      FunctionRegistry registry,
      String name,
      DoubleUnaryOperator floatRounding,
      RoundingMode numericRounding) {
    addFloatFunction(registry, name, floatRounding);
    registry.addImmutable(
        Signature.of(name, NUMERIC, NUMERIC),
        arguments -> Numerics.round(arguments.getNumeric(0), 0, numericRounding));
  }

  private static void addFloatFunction(
      FunctionRegistry registry, String name, DoubleUnaryOperator function) {
    registry.addImmutable(
        Signature.of(name, DOUBLE, DOUBLE),
        arguments -> function.applyAsDouble(arguments.getDouble(0)));
  }

  /**
   * Refuses a numeric argument, whose implicit cast to a float would change the result's digits.
   */
  private static void addTranscendental(
      FunctionRegistry registry, String name, DoubleUnaryOperator function) {
    addFloatFunction(registry, name, function);
    registry.addImmutable(
        Signature.of(name, NUMERIC, NUMERIC),
        _ -> {
          throw createInexactNumericError(name + "(numeric)");
        });
  }

  private static double computePower(double base, double exponent) {
    checkPowerArguments(base, exponent, Double.isNaN(exponent) || Math.floor(exponent) == exponent);
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    boolean hasInfiniteArgument = Double.isInfinite(base) || Double.isInfinite(exponent);
    return Floats.checkRange(
        DOUBLE, Math.pow(base, exponent), hasInfiniteArgument, hasInfiniteArgument || base == 0);
  }

  private static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    boolean isWholeExponent = Numerics.stripTrailingZeros(exponent).scale() <= 0;
    checkPowerArguments(base.signum(), exponent.signum(), isWholeExponent);
    if (!isWholeExponent
        || exponent.abs().doubleValue() * base.precision() > Numerics.MAX_INTEGER_DIGITS) {
      throw createInexactNumericError("a numeric power with this exponent");
    }
    int scale =
        Math.clamp(base.scale(), Numerics.MIN_SIGNIFICANT_DIGITS, Numerics.MAX_COMPUTED_SCALE);
    if (exponent.abs().doubleValue() * base.scale() > Numerics.MAX_INTEGER_DIGITS) {
      throw Numerics.createOverflowError();
    }
    BigDecimal power = base.pow(exponent.abs().intValue());
    return Numerics.round(
        exponent.signum() < 0 ? BigDecimal.ONE.divide(power, scale, RoundingMode.HALF_UP) : power,
        scale,
        RoundingMode.HALF_UP);
  }

  private static void checkPowerArguments(double base, double exponent, boolean isWholeExponent) {
    if (base == 0 && exponent < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "zero raised to a negative power is undefined");
    }
    if (base < 0 && !isWholeExponent) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "a negative number raised to a non-integer power yields a complex result");
    }
  }

  /** The result has about 16 significant digits, and at least the scale of {@code value}. */
  private static BigDecimal computeSquareRoot(BigDecimal value) {
    checkRadicand(value.signum());
    int integerDigits = 2 * Numerics.getWeight(value) + 1;
    int scale =
        Math.min(
            Math.max(Numerics.MIN_SIGNIFICANT_DIGITS - integerDigits, value.scale()),
            Numerics.MAX_COMPUTED_SCALE);
    var precision = new MathContext(Math.max(integerDigits, 0) + scale + 2, RoundingMode.DOWN);
    return value.sqrt(precision).setScale(scale, RoundingMode.HALF_UP);
  }

  private static double checkRadicand(double value) {
    if (value < 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
          "cannot take square root of a negative number");
    }
    return value;
  }

  private static double checkLogarithmArgument(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  private static SqlException createInexactNumericError(String feature) {
    return SqlException.createUnsupported(feature)
        .withField(SqlException.Field.HINT, "Cast the argument to double precision.");
  }
}
