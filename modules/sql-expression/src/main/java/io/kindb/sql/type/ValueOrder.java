package io.kindb.sql.type;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.ValueCodec;
import io.kindb.sql.search.TsQueryFormats;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The order and the equality of non-null values. */
public final class ValueOrder {
  /** A comparison parses both documents, whatever their first difference. */
  private static final int WORK_PER_JSON_CHARACTER = 8;

  private ValueOrder() {}

  /** Returns the most work, in characters, that {@link #compare} takes for these values. */
  public static long estimateComparisonWork(
      SqlType type, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null || left instanceof Long) {
      return 0;
    }
    return switch (left) {
      case String text when type == SqlType.JSONB ->
          WORK_PER_JSON_CHARACTER * ((long) text.length() + ((String) right).length());
      case String text when type == SqlType.TSQUERY ->
          (long) text.length() + ((String) right).length();
      case String text -> Math.min(text.length(), ((String) right).length());
      case byte[] bytes -> Math.min(bytes.length, ((byte[]) right).length);
      case BigDecimal number -> Math.min(number.precision(), ((BigDecimal) right).precision());
      case List<?> elements ->
          sumComparisonWork(_ -> type.getElementType(), elements, (List<?>) right);
      case Object[] fields ->
          sumComparisonWork(
              index -> type.getFields().get(index).type(),
              Arrays.asList(fields),
              Arrays.asList((Object[]) right));
      default -> 0;
    };
  }

  private static long sumComparisonWork(
      IntFunction<SqlType> typeByIndex, List<?> left, List<?> right) {
    long work = 0;
    for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
      work +=
          1 + estimateComparisonWork(typeByIndex.apply(index), left.get(index), right.get(index));
    }
    return work;
  }

  /** Compares two values of {@code type}. */
  public static int compare(SqlType type, Object left, Object right) {
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case String text -> compareStrings(type, text, (String) right);
      case UUID uuid -> compareUuids(uuid, (UUID) right);
      case Boolean flag -> flag.compareTo((Boolean) right);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      // Adding 0.0 maps -0 to 0. NaN equals itself and exceeds every other value.
      case Double number -> Double.compare(number + 0.0, (Double) right + 0.0);
      case byte[] bytes -> Arrays.compareUnsigned(bytes, (byte[]) right);
      case Interval interval ->
          interval.computeSpanMicros().compareTo(((Interval) right).computeSpanMicros());
      case ObjectReference reference ->
          Long.compare(reference.oid(), ((ObjectReference) right).oid());
      case Object[] fields -> compareRows(type, fields, (Object[]) right);
      default -> compareArrays(type.getElementType(), (List<?>) left, (List<?>) right);
    };
  }

  /** Compares like {@link #compare}, with null equal to null and greater than every value. */
  public static int compareNullsLast(SqlType type, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return compare(type, left, right);
  }

  /**
   * Returns an object whose {@code equals} and {@code hashCode} follow SQL equality, for hash
   * joins, grouping and DISTINCT. The hash code is the same in every process.
   */
  public static Object createHashKey(SqlType type, Object value) {
    return switch (value) {
      case String text when type == SqlType.CHAR -> ValueCodec.stripPadding(text);
      case String text when type == SqlType.JSONB -> JsonOrder.createHashKey(text);
      case String text when type == SqlType.TSQUERY -> TsQueryFormats.stripOperandFlags(text);
      case String _ when type == SqlType.JSON -> throw createIncomparableError();
      case BigDecimal number -> Numerics.stripTrailingZeros(number);
      case Double number -> number + 0.0;
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case Interval interval -> interval.computeSpanMicros();
      case ObjectReference reference -> reference.oid();
      case List<?> elements -> createArrayHashKey(type.getElementType(), elements);
      case Object[] fields -> createRowHashKey(type, fields);
      default -> value;
    };
  }

  /** Compares by code point, which is the order of the UTF-8 bytes. */
  static int compareCodePoints(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static int compareStrings(SqlType type, String left, String right) {
    return switch (type.getKind()) {
      case CHAR -> compareCodePoints(ValueCodec.stripPadding(left), ValueCodec.stripPadding(right));
      case JSONB ->
          left.equals(right) ? 0 : JsonOrder.compare(JsonText.parse(left), JsonText.parse(right));
      case TSQUERY ->
          type == SqlType.TSQUERY_KEY
              ? compareCodePoints(left, right)
              : compareCodePoints(
                  TsQueryFormats.stripOperandFlags(left), TsQueryFormats.stripOperandFlags(right));
      case JSON -> throw createIncomparableError();
      default -> compareCodePoints(left, right);
    };
  }

  private static int compareUuids(UUID left, UUID right) {
    int order = Long.compareUnsigned(left.getMostSignificantBits(), right.getMostSignificantBits());
    return order != 0
        ? order
        : Long.compareUnsigned(left.getLeastSignificantBits(), right.getLeastSignificantBits());
  }

  private static int compareArrays(SqlType elementType, List<?> left, List<?> right) {
    for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
      int order = compareNullsLast(elementType, left.get(index), right.get(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.size(), right.size());
  }

  private static Object createArrayHashKey(SqlType elementType, List<?> elements) {
    var keys = new ArrayList<@Nullable Object>(elements.size());
    for (Object element : elements) {
      keys.add(element == null ? null : createHashKey(elementType, element));
    }
    return keys;
  }

  private static int compareRows(SqlType type, @Nullable Object[] left, @Nullable Object[] right) {
    int order = 0;
    for (int index = 0; order == 0 && index < left.length; index++) {
      order = compareNullsLast(type.getFields().get(index).type(), left[index], right[index]);
    }
    return order;
  }

  private static Object createRowHashKey(SqlType type, @Nullable Object[] fields) {
    var keys = new ArrayList<@Nullable Object>(fields.length);
    for (int index = 0; index < fields.length; index++) {
      keys.add(
          fields[index] == null
              ? null
              : createHashKey(type.getFields().get(index).type(), fields[index]));
    }
    return keys;
  }

  /** A polymorphic function, such as {@code array_position}, accepts any element type. */
  private static SqlException createIncomparableError() {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "could not identify an equality operator for type json");
  }
}
