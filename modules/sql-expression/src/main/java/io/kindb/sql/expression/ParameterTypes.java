package io.kindb.sql.expression;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameter types of one statement while it is bound. A parameter without a declared type takes
 * the first type to which it is coerced, and its other uses convert that value.
 */
public final class ParameterTypes {
  private static final int MAX_PARAMETER_COUNT = 65_535;

  private final List<SqlType> types = new ArrayList<>();
  private final boolean allowsUndeclared;
  private final BitSet literalIndexes = new BitSet();
  private final ConstantMemory constantMemory = new ConstantMemory();
  private @Nullable ZoneId literalZone;
  private boolean hasZonedLiteral;

  /** Starts from the OIDs of a Parse message, where 0 leaves the type to be inferred. */
  public ParameterTypes(int[] declaredOids) {
    this(declaredOids, List::of);
  }

  /** Requests {@code enumTypes} only for an OID that is not built in. */
  public ParameterTypes(int[] declaredOids, Supplier<List<EnumType>> enumTypes) {
    for (int oid : declaredOids) {
      types.add(oid == 0 ? SqlType.UNKNOWN : SqlType.fromOid(oid, enumTypes));
    }
    allowsUndeclared = true;
  }

  private ParameterTypes() {
    allowsUndeclared = false;
  }

  /** Returns the instance for a statement that cannot have parameters. */
  public static ParameterTypes createEmpty() {
    return new ParameterTypes();
  }

  /**
   * Returns the instance for parameters that stand for literals, with OID 0 for a string. Each use
   * of a string parses it anew, and one value cannot represent two results, so a second type gives
   * 42P18.
   */
  public static ParameterTypes createForLiterals(int[] oids) {
    var parameterTypes = new ParameterTypes(oids);
    for (int index = 0; index < oids.length; index++) {
      parameterTypes.literalIndexes.set(index, oids[index] == 0);
    }
    return parameterTypes;
  }

  /** Returns the size of the constants, which all binders of the statement share. */
  public ConstantMemory getConstantMemory() {
    return constantMemory;
  }

  /** Makes the statement's literals use {@code zone}, or that of each execution if it is null. */
  public void setLiteralZone(@Nullable ZoneId zone) {
    literalZone = zone;
  }

  /** Returns whether the value of a bound literal depends on the time zone. */
  public boolean hasZonedLiteral() {
    return hasZonedLiteral;
  }

  /** Records such a literal, and returns the zone of {@link #setLiteralZone}. */
  @Nullable ZoneId recordZonedLiteral() {
    hasZonedLiteral = true;
    return literalZone;
  }

  /**
   * Returns whether a parameter of {@code type} holds all of its input, so that it can serve as
   * another type too.
   */
  public static boolean preservesInput(SqlType type) {
    return type.isInteger() || type == SqlType.NUMERIC || type.getCategory() == TypeCategory.STRING;
  }

  public static SqlException createInconsistentTypesError(
      int number, SqlType first, SqlType second) {
    return new SqlException(
            SqlState.AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter $" + number)
        .withField(
            SqlException.Field.DETAIL, first.getSqlName() + " versus " + second.getSqlName());
  }

  public boolean isVoid(int number) {
    return number >= 1 && number <= types.size() && types.get(number - 1) == SqlType.VOID;
  }

  public boolean hasEnumType() {
    return types.stream().anyMatch(type -> type.findEnumType() != null);
  }

  /** Returns the types after binding. Throws 42P18 if one is still unknown. */
  public List<SqlType> getResolvedTypes() {
    int unknownIndex = types.indexOf(SqlType.UNKNOWN);
    if (unknownIndex >= 0) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "could not determine data type of parameter $" + (unknownIndex + 1));
    }
    return List.copyOf(types);
  }

  /** Returns the parameter {@code $number} with its type as known so far. */
  BoundParameter bindParameter(int number) {
    if (!allowsUndeclared || number < 1 || number > MAX_PARAMETER_COUNT) {
      throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    while (types.size() < number) {
      types.add(SqlType.UNKNOWN);
    }
    return new BoundParameter(
        number - 1, literalIndexes.get(number - 1) ? SqlType.UNKNOWN : types.get(number - 1));
  }

  /** Returns whether {@code parameter} is a client's, and has no type yet. */
  boolean isUntyped(BoundParameter parameter) {
    return parameter.type() == SqlType.UNKNOWN
        && types.get(parameter.index()) == SqlType.UNKNOWN
        && !literalIndexes.get(parameter.index());
  }

  /** Gives the parameter {@code type}, unless it has one, and returns it with its final type. */
  BoundParameter inferType(BoundParameter parameter, SqlType type) {
    int index = parameter.index();
    SqlType previousType = types.get(index);
    if (previousType == SqlType.UNKNOWN) {
      types.set(index, type);
    } else if (previousType != type && literalIndexes.get(index)) {
      throw new SqlException(
          SqlState.INDETERMINATE_DATATYPE,
          "literal $%d is read both as %s and as %s"
              .formatted(index + 1, previousType.getSqlName(), type.getSqlName()));
    } else if (previousType.getOid() != type.getOid() && !preservesInput(previousType)) {
      throw createInconsistentTypesError(index + 1, previousType, type);
    }
    return new BoundParameter(index, types.get(index));
  }
}
