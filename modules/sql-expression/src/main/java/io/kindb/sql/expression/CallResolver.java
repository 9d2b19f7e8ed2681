package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.ExtensionNames;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Resolves calls of functions, operators and aggregates, and converts their arguments. */
public final class CallResolver {
  private record Resolution<T>(T function, List<BoundExpression> arguments, SqlType type) {}

  private final FunctionRegistry registry;
  private final TypeCoercer coercer;

  CallResolver(FunctionRegistry registry, TypeCoercer coercer) {
    this.registry = registry;
    this.coercer = coercer;
  }

  /** Resolves a scalar function, or an operator if {@code name} is a symbol. */
  public BoundExpression resolveCall(String name, List<BoundExpression> arguments) {
    Resolution<ScalarFunction> call =
        resolve(name, registry.getScalarFunctions(name), ScalarFunction::signature, arguments);
    var bound = new BoundCall(call.function, call.arguments, call.type);
    return call.function.volatility() == Volatility.IMMUTABLE
        ? ConstantFolder.foldCall(bound)
        : bound;
  }

  /** Resolves an aggregate. {@code count(*)} has no arguments. */
  public BoundAggregate resolveAggregate(String name, List<BoundExpression> arguments) {
    Resolution<AggregateFunction> call =
        resolve(name, registry.getAggregates(name), AggregateFunction::signature, arguments);
    return new BoundAggregate(call.function, call.arguments, call.type);
  }

  public BoundSetCall resolveSetCall(String name, List<BoundExpression> arguments) {
    Resolution<SetFunction> call =
        resolve(name, registry.getSetFunctions(name), SetFunction::signature, arguments);
    return new BoundSetCall(call.function, call.arguments, call.type);
  }

  /** Returns the error for a call that matches no overload of a function or operator. */
  static SqlException createUndefinedError(String name, List<SqlType> types) {
    String message =
        isOperator(name)
            ? "operator does not exist: " + formatCall(name, types)
            : "function " + formatCall(name, types) + " does not exist";
    return new SqlException(SqlState.UNDEFINED_FUNCTION, message)
        .withField(SqlException.Field.HINT, "You might need to add explicit type casts.");
  }

  /** Throws 42883 for arrays of two element types, which only a concatenation converts. */
  static void checkArrayTypes(String operator, List<SqlType> types) {
    if (types.stream().allMatch(SqlType::isArray)
        && types.getFirst().getElementType().getOid()
            != types.getLast().getElementType().getOid()) {
      throw createUndefinedError(operator, types);
    }
  }

  /** Returns the type that an untyped literal gets on the right of {@code left operator}. */
  SqlType resolveRightOperandType(String operator, BoundExpression left) {
    List<BoundExpression> operands = List.of(left, new BoundConstant(null, SqlType.UNKNOWN));
    return resolve(
            operator, registry.getScalarFunctions(operator), ScalarFunction::signature, operands)
        .arguments
        .getLast()
        .type();
  }

  private <T> Resolution<T> resolve(
      String name,
      List<T> overloads,
      Function<T, Signature> getSignature,
      List<BoundExpression> arguments) {
    List<SqlType> types = TypeCoercer.getTypes(arguments);
    List<Signature> signatures = overloads.stream().map(getSignature).toList();
    Signature signature = chooseOverload(name, signatures, types);
    if (isOperator(name) && signature.returnType() == SqlType.BOOLEAN) {
      checkArrayTypes(name, types);
    }
    SqlType elementType = requireNonNull(OverloadResolver.findElementType(signature, types));
    var converted = new ArrayList<BoundExpression>();
    for (int index = 0; index < arguments.size(); index++) {
      converted.add(
          convertArgument(arguments.get(index), signature.getParameterType(index), elementType));
    }
    return new Resolution<>(
        overloads.get(signatures.indexOf(signature)),
        converted,
        resolveReturnType(signature.returnType(), elementType, converted));
  }

  /** A polymorphic array result has the lower bound of the first array in {@code arguments}. */
  private static SqlType resolveReturnType(
      SqlType declaredType, SqlType elementType, List<BoundExpression> arguments) {
    SqlType type = substituteElementType(declaredType, elementType);
    return declaredType == SqlType.ANY_ARRAY
            && arguments.stream()
                .map(BoundExpression::type)
                .filter(SqlType::isArray)
                .limit(1)
                .anyMatch(arrayType -> arrayType.getLowerBound() == 0)
        ? type.withZeroLowerBound()
        : type;
  }

  /** Returns the one of {@code signatures} that suits {@code types} best, or throws. */
  public static Signature chooseOverload(
      String name, List<Signature> signatures, List<SqlType> types) {
    List<Signature> best =
        OverloadResolver.findBestOverloads(
            PostgresOverloads.addCompetitors(name, signatures), types, isOperator(name));
    if (best.stream().noneMatch(signatures::contains)) {
      throw !best.isEmpty()
              || PostgresOverloads.acceptsCall(name, types)
              || (signatures.isEmpty() && ExtensionNames.isFunctionName(name))
          ? SqlException.createUnsupported(
              (isOperator(name) ? "the operator " : "the function ") + formatCall(name, types))
          : createUndefinedError(name, types);
    }
    if (best.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          isOperator(name)
              ? "operator is not unique: " + formatCall(name, types)
              : "function " + formatCall(name, types) + " is not unique");
    }
    return best.getFirst();
  }

  private BoundExpression convertArgument(
      BoundExpression argument, SqlType parameterType, SqlType elementType) {
    if (parameterType == SqlType.ANY || parameterType == SqlType.ANY_NON_ARRAY) {
      return argument instanceof BoundConstant ? argument : coercer.resolveUnknown(argument);
    }
    if (parameterType == SqlType.RECORD && argument.type().isRow()) {
      return argument;
    }
    if (parameterType == SqlType.ANY_ARRAY && argument.type().getLowerBound() == 0) {
      return argument.type().getElementType() == elementType
          ? argument
          : coercer.coerce(
              argument, elementType.getArrayType().withZeroLowerBound(), CastContext.IMPLICIT);
    }
    return coercer.coerce(
        argument, substituteElementType(parameterType, elementType), CastContext.IMPLICIT);
  }

  private static SqlType substituteElementType(SqlType type, SqlType elementType) {
    return switch (type.getKind()) {
      case ANY_ELEMENT, ANY_ENUM -> elementType;
      case ANY_ARRAY -> elementType.getArrayType();
      default -> type;
    };
  }

  private static boolean isOperator(String name) {
    return !name.isEmpty() && !Character.isJavaIdentifierPart(name.charAt(0));
  }

  private static String formatCall(String name, List<SqlType> types) {
    List<String> names = types.stream().map(SqlType::getSqlName).toList();
    if (!isOperator(name) || names.isEmpty()) {
      return name + "(" + String.join(", ", names) + ")";
    }
    return (names.size() > 1 ? names.getFirst() + " " : "") + name + " " + names.getLast();
  }
}
