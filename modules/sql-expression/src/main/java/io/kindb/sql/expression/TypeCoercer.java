package io.kindb.sql.expression;

import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.expression.Casts.Cast;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.StoredValues;
import io.kindb.sql.type.TypeCategory;
import io.kindb.sql.type.TypeCodec;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts bound expressions to other types. This is also where an untyped literal is parsed and an
 * untyped parameter receives its type.
 */
public final class TypeCoercer {
  private final FunctionRegistry registry;
  private final ParameterTypes parameterTypes;

  TypeCoercer(FunctionRegistry registry, ParameterTypes parameterTypes) {
    this.registry = registry;
    this.parameterTypes = parameterTypes;
  }

  /**
   * Converts {@code expression} to {@code target}, or throws if {@code context} has no such cast.
   */
  public BoundExpression coerce(BoundExpression expression, SqlType target, CastContext context) {
    return coerce(expression, new ModifiedType(target, -1), context);
  }

  /** Converts {@code expression} to {@code target} and applies the modifier. */
  public BoundExpression coerce(
      BoundExpression expression, ModifiedType target, CastContext context) {
    if (target.type() == SqlType.BIT
        && context == CastContext.EXPLICIT
        && BitCasts.isCastableInteger(expression.type())) {
      // The length decides which bits of the integer are kept.
      return ConstantFolder.fold(
          new BoundCast(
              expression,
              SqlType.BIT,
              target.modifier(),
              BitCasts.createConversion(Math.max(1, target.modifier()))));
    }
    BoundExpression converted = tryCoerce(expression, target.type(), context);
    if (converted == null
        && expression.type().isArray()
        && target.type().getScalarType().isObjectReference()) {
      throw SqlException.createUnsupported("a cast of an array to " + target.type().getSqlName());
    }
    if (converted == null) {
      throw new SqlException(
          context == CastContext.EXPLICIT ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
          "cannot cast type "
              + expression.type().getSqlName()
              + " to "
              + target.type().getSqlName());
    }
    return applyModifier(converted, target, context == CastContext.EXPLICIT);
  }

  /**
   * Converts the argument of a call of a type's name. PostgreSQL has a function date(timestamptz).
   */
  BoundExpression coerceByCall(BoundExpression argument, SqlType target) {
    boolean callsDateFunction =
        target == SqlType.DATE
            && argument instanceof BoundParameter parameter
            && parameterTypes.isUntyped(parameter);
    return coerce(
        callsDateFunction ? coerce(argument, SqlType.TIMESTAMPTZ, CastContext.IMPLICIT) : argument,
        target,
        CastContext.EXPLICIT);
  }

  /** Returns whether a value of type {@code source} can be assigned to a {@code target} column. */
  public static boolean isAssignable(SqlType source, SqlType target) {
    CastContext context = findCastContext(source, target);
    return context != null && CastContext.ASSIGNMENT.permits(context);
  }

  /** Returns the context that the cast between the types requires, or null if there is no cast. */
  public static @Nullable CastContext findCastContext(SqlType source, SqlType target) {
    Cast cast = Casts.findCast(source, target);
    return cast == null ? null : cast.context();
  }

  /** Converts a value that is assigned to {@code column}. */
  public BoundExpression coerceToColumn(BoundExpression expression, Column column) {
    return testDomain(coerceToBaseType(expression, column), column);
  }

  /**
   * Adds the test of the column's domain to {@code value}. A column that is being added or dropped
   * has none.
   */
  public BoundExpression testDomain(BoundExpression value, Column column) {
    return column.domain() == null || !column.isVisible()
        ? value
        : testDomain(value, column.domain());
  }

  /** {@code value} must have the domain's base type. */
  public BoundExpression testDomain(BoundExpression value, Domain domain) {
    return DomainConstraints.bindTest(registry, domain, value);
  }

  /** As {@link #coerceToColumn}, without the test of the column's domain. */
  public BoundExpression coerceToBaseType(BoundExpression expression, Column column) {
    ModifiedType target = ModifiedType.of(column.type());
    BoundExpression converted = tryCoerce(expression, target.type(), CastContext.ASSIGNMENT);
    if (converted == null) {
      throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "column \"%s\" is of type %s but expression is of type %s"
                  .formatted(
                      column.name(), target.type().getSqlName(), expression.type().getSqlName()))
          .withField(SqlException.Field.HINT, "You will need to rewrite or cast the expression.");
    }
    BoundExpression fitted = applyModifier(converted, target, false);
    boolean isInput = expression.type() == SqlType.UNKNOWN || expression instanceof BoundParameter;
    if (!StoredValues.hasLimits(target.type()) || (isInput && target.modifier() < 0)) {
      return fitted;
    }
    return ConstantFolder.fold(
        new BoundCast(
            fitted,
            target.type(),
            target.modifier(),
            (value, _) -> StoredValues.checkValue(value)));
  }

  /** Converts the argument of a construct, such as WHERE or LIMIT, that requires {@code target}. */
  public BoundExpression coerceArgument(
      BoundExpression expression, SqlType target, String construct) {
    BoundExpression converted = tryCoerce(expression, target, CastContext.ASSIGNMENT);
    if (converted == null) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type %s, not type %s"
              .formatted(construct, target.getSqlName(), expression.type().getSqlName()));
    }
    return converted;
  }

  /** Gives an untyped expression the type {@code text}, as a select list does. */
  public BoundExpression resolveUnknown(BoundExpression expression) {
    BoundExpression current =
        expression instanceof BoundParameter parameter && parameter.type() == SqlType.UNKNOWN
            ? parameterTypes.bindParameter(parameter.index() + 1)
            : expression;
    return current.type() == SqlType.UNKNOWN
        ? coerce(current, SqlType.TEXT, CastContext.IMPLICIT)
        : current;
  }

  /** Returns the type that the branches of a {@code construct} such as UNION or CASE convert to. */
  public SqlType resolveCommonType(List<SqlType> types, String construct) {
    SqlType commonType = findCommonType(types);
    if (commonType == null) {
      String names =
          types.stream()
              .filter(type -> type != SqlType.UNKNOWN)
              .distinct()
              .map(SqlType::getSqlName)
              .collect(Collectors.joining(" and "));
      boolean sharesCategory =
          types.stream()
                  .filter(type -> type != SqlType.UNKNOWN)
                  .map(SqlType::getCategory)
                  .distinct()
                  .count()
              == 1;
      throw new SqlException(
          sharesCategory ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
          construct + " types " + names + " cannot be matched");
    }
    return commonType;
  }

  /** Converts {@code expressions} to their common type. */
  public List<BoundExpression> coerceToCommonType(
      List<BoundExpression> expressions, String construct) {
    SqlType commonType = resolveCommonType(getTypes(expressions), construct);
    return expressions.stream()
        .map(expression -> coerce(expression, commonType, CastContext.IMPLICIT))
        .toList();
  }

  /**
   * Returns the modifier of a value that is one of {@code expressions}: theirs if they agree, or
   * -1.
   */
  public static int findCommonModifier(List<BoundExpression> expressions) {
    int modifier = expressions.getFirst().typeModifier();
    return expressions.stream()
            .skip(1)
            .allMatch(expression -> expression.typeModifier() == modifier)
        ? modifier
        : -1;
  }

  /** Returns {@code choice}, whose value is one of {@code results}, with their common modifier. */
  static BoundExpression keepCommonModifier(BoundExpression choice, List<BoundExpression> results) {
    int modifier = findCommonModifier(results);
    return modifier < 0
        ? choice
        : new BoundCast(choice, choice.type(), modifier, (value, _) -> value);
  }

  static List<SqlType> getTypes(List<BoundExpression> expressions) {
    return expressions.stream().map(BoundExpression::type).toList();
  }

  /** Starts from the first known type, and widens it until it is preferred in its category. */
  public static @Nullable SqlType findCommonType(List<SqlType> types) {
    SqlType candidate = SqlType.UNKNOWN;
    for (SqlType type : types) {
      if (candidate == SqlType.UNKNOWN
          || (type != SqlType.UNKNOWN
              && !candidate.isPreferred()
              && Casts.isImplicit(candidate, type)
              && !Casts.isImplicit(type, candidate))) {
        candidate = type;
      }
    }
    for (SqlType type : types) {
      if (type != candidate && type.getScalarType().isRow() && candidate.getScalarType().isRow()) {
        throw SqlException.createUnsupported("combining rows that have different fields");
      }
      if (type != SqlType.UNKNOWN
          && (type.getCategory() != candidate.getCategory()
              || !Casts.isImplicit(type, candidate))) {
        return null;
      }
    }
    return candidate == SqlType.UNKNOWN ? SqlType.TEXT : candidate;
  }

  private @Nullable BoundExpression tryCoerce(
      BoundExpression expression, SqlType target, CastContext context) {
    SqlType source = expression.type();
    if (source == target) {
      return expression;
    }
    if (context != CastContext.EXPLICIT
        && target.isArray()
        && source.getLowerBound() != target.getLowerBound()
        && !source.isVector()
        && !target.isVector()) {
      throw SqlException.createUnsupported("combining arrays that start at subscripts 0 and 1");
    }
    if (target.isObjectReference()) {
      return tryResolveObject(expression, target, context);
    }
    if (target.getScalarType().isObjectReference()
        && source == SqlType.UNKNOWN
        && expression instanceof BoundConstant literal
        && literal.value() instanceof String text) {
      return resolveObjects(text, target);
    }
    if (source == SqlType.UNKNOWN && expression instanceof BoundParameter parameter) {
      return tryCoerce(parameterTypes.inferType(parameter, target), target, context);
    }
    BoundConstant parsed =
        (source == SqlType.UNKNOWN && expression instanceof BoundConstant literal)
            ? tryParseLiteral(literal, target)
            : null;
    if (parsed != null) {
      return parsed;
    }
    Cast cast = Casts.findCast(source, target);
    if (cast == null || !context.permits(cast.context())) {
      return null;
    }

    var converted = new BoundCast(expression, target, -1, cast.conversion());
    return Casts.readsSettings(source, target)
        ? converted
        : getConstantMemory().foldCast(converted);
  }

  /**
   * Parses a literal, which reports a malformed one now. Returns null if it needs the execution's
   * time zone.
   */
  private @Nullable BoundConstant tryParseLiteral(BoundConstant literal, SqlType target) {
    if (!(literal.value() instanceof String text)) {
      return new BoundConstant(null, target);
    }
    TypeCodec codec = TypeCodec.of(target);
    Object value = codec.parseText(text, ZoneOffset.UTC);
    boolean dependsOnZone =
        Casts.readsSettings(SqlType.UNKNOWN, target)
            && !value.equals(codec.parseText(text, ZoneOffset.ofHours(1)));
    if (dependsOnZone) {
      ZoneId zone = parameterTypes.recordZonedLiteral();
      if (zone == null) {
        return null;
      }
      value = codec.parseText(text, zone);
    }
    return countLiteral(text, new BoundConstant(value, target));
  }

  BoundConstant countLiteral(String text, BoundConstant constant) {
    return getConstantMemory().countLiteral(text, constant);
  }

  /** Converts a name or an OID to a {@code reg} type, through the function of the type's name. */
  private @Nullable BoundExpression tryResolveObject(
      BoundExpression expression, SqlType target, CastContext context) {
    SqlType source = expression.type();
    SqlType inputType =
        source == SqlType.UNKNOWN || source.getCategory() == TypeCategory.STRING
            ? SqlType.TEXT
            : SqlType.OID;
    BoundExpression input = tryCoerce(expression, inputType, CastContext.IMPLICIT);
    if (input == null || (context != CastContext.EXPLICIT && !Casts.isImplicit(source, target))) {
      return null;
    }
    for (ScalarFunction function : registry.getScalarFunctions(target.getInternalName())) {
      if (function.signature().parameterTypes().equals(List.of(inputType))) {
        return new BoundCall(function, List.of(input), target);
      }
    }
    throw SqlException.createUnsupported(
        "a cast from " + source.getSqlName() + " to " + target.getSqlName());
  }

  /** Converts an array literal to an array of a {@code reg} type, by resolving each name. */
  private BoundExpression resolveObjects(String text, SqlType target) {
    List<?> names = (List<?>) TypeCodec.of(SqlType.TEXT_ARRAY).parseText(text, ZoneOffset.UTC);
    return ArrayBinder.createArray(
        this,
        names.stream().<BoundExpression>map(name -> new BoundConstant(name, SqlType.TEXT)).toList(),
        target);
  }

  private ConstantMemory getConstantMemory() {
    return parameterTypes.getConstantMemory();
  }

  private BoundExpression applyModifier(
      BoundExpression expression, ModifiedType target, boolean truncates) {
    if (target.modifier() < 0 || target.modifier() == expression.typeModifier()) {
      return expression;
    }
    return getConstantMemory()
        .foldCast(
            new BoundCast(
                expression,
                target.type(),
                target.modifier(),
                (value, _) -> target.applyModifier(value, truncates)));
  }
}
