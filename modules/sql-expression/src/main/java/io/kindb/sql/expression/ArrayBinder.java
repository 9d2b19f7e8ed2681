package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the array syntax: constructors, subscripts, and ANY and ALL. */
record ArrayBinder(TypeCoercer coercer, ComparisonBinder comparisons, CallResolver calls) {
  private static final ScalarFunction CONSTRUCTOR =
      new ScalarFunction(
          Signature.ofVariadic("ARRAY", SqlType.ANY_ARRAY, SqlType.ANY_ELEMENT),
          Volatility.IMMUTABLE,
          false,
          Arguments::getValues);
  private static final ScalarFunction SUBSCRIPT =
      new ScalarFunction(
          Signature.of("[]", SqlType.ANY_ELEMENT, SqlType.ANY_ARRAY, SqlType.INTEGER),
          Volatility.IMMUTABLE,
          true,
          arguments -> {
            List<?> elements = arguments.getArray(0);
            long index = arguments.getLong(1) - arguments.getType(0).getLowerBound();
            return index >= 0 && index < elements.size() ? elements.get((int) index) : null;
          });

  BoundExpression bindConstructor(List<BoundExpression> elements) {
    if (elements.isEmpty()) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE, "cannot determine type of empty array");
    }
    return bindTypedConstructor(
        elements,
        coercer.resolveCommonType(TypeCoercer.getTypes(elements), "ARRAY").getArrayType());
  }

  BoundExpression bindTypedConstructor(List<BoundExpression> elements, SqlType arrayType) {
    return createArray(coercer, elements, arrayType);
  }

  static BoundExpression createArray(
      TypeCoercer coercer, List<BoundExpression> elements, SqlType arrayType) {
    List<BoundExpression> converted =
        elements.stream()
            .map(
                element ->
                    coercer.coerce(element, arrayType.getElementType(), CastContext.EXPLICIT))
            .toList();
    return ConstantFolder.fold(new BoundCall(CONSTRUCTOR, converted, arrayType));
  }

  BoundExpression bindSubscript(BoundExpression array, BoundExpression index) {
    if (array.type() == SqlType.JSONB) {
      if (!Casts.isImplicit(index.type(), SqlType.INTEGER)
          && !Casts.isImplicit(index.type(), SqlType.TEXT)) {
        throw new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "subscript type " + index.type().getSqlName() + " is not supported");
      }
      BoundExpression path = bindTypedConstructor(List.of(index), SqlType.TEXT_ARRAY);
      return calls.resolveCall("#>", List.of(array, path));
    }
    if (!array.type().isArray()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type "
              + array.type().getSqlName()
              + " because it does not support subscripting");
    }
    List<BoundExpression> operands =
        List.of(array, coercer.coerceArgument(index, SqlType.INTEGER, "an array subscript"));
    return ConstantFolder.fold(new BoundCall(SUBSCRIPT, operands, array.type().getElementType()));
  }

  /**
   * Binds {@code left operator ANY (array)}, or ALL if {@code requiresAll}, for any boolean
   * operator.
   */
  BoundExpression bindQuantified(
      String operator, boolean requiresAll, BoundExpression left, BoundExpression array) {
    ComparisonOperator comparison = ComparisonOperator.findBySymbol(operator);
    if (comparison != null) {
      return comparisons.bindArrayComparison(comparison, requiresAll, left, array);
    }
    // The operator is bound over a row of two values: the left operand and one element.
    BoundExpression subject = coercer.resolveUnknown(left);
    BoundExpression elements =
        array.type().isArray()
            ? array
            : coercer.coerce(
                array,
                calls.resolveRightOperandType(operator, subject).getArrayType(),
                CastContext.IMPLICIT);
    BoundExpression test =
        calls.resolveCall(
            operator,
            List.of(
                new BoundColumn(0, subject.type(), -1),
                new BoundColumn(1, elements.type().getElementType(), -1)));
    if (test.type() != SqlType.BOOLEAN) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
    }
    var signature =
        Signature.of(
            operator + (requiresAll ? " ALL" : " ANY"),
            SqlType.BOOLEAN,
            subject.type(),
            elements.type());
    var function =
        new ScalarFunction(
            signature,
            ImmutableExpressions.isImmutable(test) ? Volatility.IMMUTABLE : Volatility.STABLE,
            false,
            new QuantifiedTest(test, requiresAll));
    return new BoundCall(function, List.of(subject, elements), SqlType.BOOLEAN);
  }

  private record QuantifiedTest(BoundExpression test, boolean requiresAll)
      implements ScalarFunction.Body {
    @Override
    public @Nullable Object invoke(Arguments arguments) {
      if (!(arguments.findValue(1) instanceof List<?> elements)) {
        return null;
      }
      return ThreeValuedLogic.combine(
          !requiresAll,
          elements,
          element ->
              test.evaluate(
                  new @Nullable Object[] {arguments.findValue(0), element},
                  arguments.getContext()));
    }
  }
}
