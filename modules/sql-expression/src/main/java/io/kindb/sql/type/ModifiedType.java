package io.kindb.sql.type;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.DataType;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.ValueCodec;
import io.kindb.sql.ast.TypeName;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A type with its modifier, which is encoded as PostgreSQL's {@code atttypmod} and is -1 if absent.
 * An array's modifier applies to its elements.
 */
public record ModifiedType(SqlType type, int modifier) {
  /** What PostgreSQL adds to the modifier of a variable-length type. */
  private static final int HEADER_SIZE = 4;

  private static final int MAX_STRING_LENGTH = 10_485_760;
  private static final int MAX_ARRAY_PADDING_BYTES = 32 << 20;
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_TIMESTAMP_PRECISION = 6;
  private static final int NUMERIC_SCALE_BITS = 11;

  public static ModifiedType of(ColumnType columnType) {
    return new ModifiedType(SqlType.of(columnType), columnType.modifier());
  }

  /** Returns whether KinDB or PostgreSQL has a type of this internal name. */
  public static boolean isTypeName(String name) {
    return SqlType.findByInternalName(name) != null || PostgresList.TYPES.containsName(name);
  }

  /** Resolves a type as a statement names it, and validates its modifiers. */
  public static ModifiedType resolve(TypeName name, Supplier<List<EnumType>> enumTypes) {
    SqlType type = SqlType.findByName(name, enumTypes);
    if (type == null) {
      throw PostgresList.TYPES.containsName(name.name()) || ExtensionNames.isTypeName(name.name())
          ? SqlException.createUnsupported("the type " + name.name())
          : new SqlException(
              SqlState.UNDEFINED_OBJECT, "type \"" + name.name() + "\" does not exist");
    }
    int modifier = name.modifiers().isEmpty() ? -1 : encodeModifier(type, name.modifiers());
    return new ModifiedType(name.array() ? type.getArrayType() : type, modifier);
  }

  /** Returns the name by which a statement would specify this type, without the modifier. */
  public static TypeName createTypeName(SqlType type) {
    return new ModifiedType(type, -1).toTypeName();
  }

  /** As {@link #createTypeName}, with the modifier. */
  public TypeName toTypeName() {
    EnumType enumType = type.findEnumType();
    if (enumType != null) {
      return TypeName.createQualified(
          enumType.getNamespace().schemaName(), enumType.name(), List.of(), type.isArray());
    }
    SqlType scalarType = type.getScalarType();
    List<Integer> modifiers =
        modifier < 0
            ? List.of()
            : switch (scalarType.getKind()) {
              case VARCHAR, CHAR -> List.of(getMaxLength());
              case NUMERIC -> List.of(getPrecision(), getScale());
              default -> List.of(modifier);
            };
    return new TypeName(scalarType.getInternalName(), modifiers, type.isArray());
  }

  /** Returns the stored form of this type, or throws 0A000. */
  public ColumnType toColumnType() {
    DataType dataType = type.findDataType();
    if (dataType == null) {
      throw SqlException.createUnsupported("storing a value of type " + formatName());
    }
    return new ColumnType(dataType, modifier, type.findEnumType());
  }

  /** Returns the name as {@code format_type} prints it, such as {@code numeric(10,2)}. */
  public String formatName() {
    if (modifier < 0) {
      return type.getSqlName();
    }
    if (type.isArray()) {
      return new ModifiedType(type.getElementType(), modifier).formatName() + "[]";
    }
    return switch (type.getKind()) {
      case VARCHAR, CHAR -> type.getSqlName() + "(" + getMaxLength() + ")";
      case BIT -> "bit(" + modifier + ")";
      case NUMERIC -> "numeric(" + getPrecision() + "," + getScale() + ")";
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          type.getSqlName().replaceFirst(" ", "(" + modifier + ") ");
      default -> type.getSqlName();
    };
  }

  /** As {@link #formatDeclaration()}, for a statement that runs in {@code scope}. */
  public String formatDeclaration(NameScope scope, Supplier<Catalog> catalog) {
    return type.findEnumType() == null ? formatDeclaration() : type.formatName(scope, catalog);
  }

  /** As {@link #formatName}, for a statement, in which "character" would mean character(1). */
  public String formatDeclaration() {
    if (modifier < 0 && type.getScalarType() == SqlType.CHAR) {
      return type.isArray() ? "bpchar[]" : "bpchar";
    }
    return formatName();
  }

  /**
   * Rounds or pads {@code value} to this type's modifier, or throws if it does not fit.
   *
   * @param truncates true for an explicit cast, which cuts off an overlong string
   */
  public Object applyModifier(Object value, boolean truncates) {
    if (modifier < 0) {
      return value;
    }
    return switch (value) {
      case String bits when type == SqlType.BIT -> fitBits(bits, truncates);
      case String text -> fitString(text, truncates);
      case BigDecimal number -> fitNumeric(number);
      case Long timestamp -> roundTimestamp(timestamp, truncates);
      default -> fitElements((List<?>) value, truncates);
    };
  }

  /** Padding and a scale can make an array many times larger. */
  private List<@Nullable Object> fitElements(List<?> elements, boolean truncates) {
    var elementType = new ModifiedType(type.getElementType(), modifier);
    var fitted = new ArrayList<@Nullable Object>(elements.size());
    long addedBytes = 0;
    for (Object element : elements) {
      fitted.add(element == null ? null : elementType.applyModifier(element, truncates));
      addedBytes +=
          HeapSizes.estimateValueBytes(fitted.getLast()) - HeapSizes.estimateValueBytes(element);
      if (addedBytes > MAX_ARRAY_PADDING_BYTES) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a cast to %s adds more than %d bytes to an array"
                .formatted(formatName(), MAX_ARRAY_PADDING_BYTES));
      }
    }
    return fitted;
  }

  private static int encodeModifier(SqlType type, List<Integer> modifiers) {
    int first = modifiers.getFirst();
    if (modifiers.size() > (type == SqlType.NUMERIC ? 2 : 1)) {
      throw TypeErrors.createInvalidParameter("invalid type modifier");
    }
    return switch (type.getKind()) {
      case VARCHAR, CHAR ->
          checkBounds(first, 1, MAX_STRING_LENGTH, "length for type " + type.getSqlName())
              + HEADER_SIZE;
      case NUMERIC -> {
        int precision = checkBounds(first, 1, MAX_NUMERIC_PRECISION, "NUMERIC precision");
        int scale =
            checkBounds(
                modifiers.size() == 2 ? modifiers.get(1) : 0,
                -MAX_NUMERIC_PRECISION,
                MAX_NUMERIC_PRECISION,
                "NUMERIC scale");
        yield (precision << Short.SIZE | (scale & ((1 << NUMERIC_SCALE_BITS) - 1))) + HEADER_SIZE;
      }
      case TIME, TIMESTAMP, TIMESTAMPTZ ->
          checkBounds(
              Math.min(first, MAX_TIMESTAMP_PRECISION),
              0,
              MAX_TIMESTAMP_PRECISION,
              "TIMESTAMP precision");
      case BIT -> checkBounds(first, 1, MAX_STRING_LENGTH, "length for type bit");
      case INTERVAL -> throw SqlException.createUnsupported("a precision for type interval");
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR,
              "type modifier is not allowed for type \"" + type.getInternalName() + "\"");
    };
  }

  private static int checkBounds(int value, int min, int max, String subject) {
    if (value < min || value > max) {
      throw TypeErrors.createInvalidParameter(
          subject + " " + value + " must be between " + min + " and " + max);
    }
    return value;
  }

  public int getMaxLength() {
    return modifier - HEADER_SIZE;
  }

  public int getPrecision() {
    return (modifier - HEADER_SIZE) >> Short.SIZE;
  }

  /** Returns the low bits of the modifier, sign-extended. */
  public int getScale() {
    int unusedBits = Integer.SIZE - NUMERIC_SCALE_BITS;
    return (modifier - HEADER_SIZE) << unusedBits >> unusedBits;
  }

  private String fitString(String text, boolean truncates) {
    int length = text.codePointCount(0, text.length());
    if (length <= getMaxLength()) {
      return type == SqlType.CHAR ? text + " ".repeat(getMaxLength() - length) : text;
    }
    int end = text.offsetByCodePoints(0, getMaxLength());
    if (!truncates && ValueCodec.stripPadding(text).length() > end) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + formatName());
    }
    return text.substring(0, end);
  }

  private String fitBits(String bits, boolean truncates) {
    if (!truncates && bits.length() != modifier) {
      throw new SqlException(
          SqlState.STRING_DATA_LENGTH_MISMATCH,
          "bit string length %d does not match type %s".formatted(bits.length(), formatName()));
    }
    return bits.length() < modifier
        ? bits + "0".repeat(modifier - bits.length())
        : bits.substring(0, modifier);
  }

  private BigDecimal fitNumeric(BigDecimal number) {
    BigDecimal rounded = Numerics.round(number, getScale(), RoundingMode.HALF_UP);
    int maxIntegerDigits = getPrecision() - getScale();
    if (rounded.signum() != 0 && rounded.precision() - rounded.scale() > maxIntegerDigits) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow")
          .withField(
              SqlException.Field.DETAIL,
              "A field with precision %d, scale %d must round to an absolute value less than 10^%d."
                  .formatted(getPrecision(), getScale(), maxIntegerDigits));
    }
    return rounded;
  }

  /** As in PostgreSQL, an explicit cast can round up to the end of the range. */
  private long roundTimestamp(long timestamp, boolean isExplicit) {
    if (!DateTimes.isFiniteTimestamp(timestamp)) {
      return timestamp;
    }
    long unitMicros = Math.powExact(10L, MAX_TIMESTAMP_PRECISION - modifier);
    long rounded =
        Long.signum(timestamp) * ((Math.abs(timestamp) + unitMicros / 2) / unitMicros * unitMicros);
    return isExplicit || rounded == timestamp ? rounded : DateTimes.checkTimestamp(rounded);
  }
}
