package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.ValueCodec;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.DigitCounter;
import io.kindb.sql.type.Inet;
import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's casts between types, and the context that each requires. */
final class Casts {
  /** A conversion that is available in {@code context} and the contexts after it. */
  record Cast(CastContext context, Conversion conversion) {}

  static final Conversion IDENTITY = (value, _) -> value;

  private Casts() {}

  static boolean isImplicit(SqlType source, SqlType target) {
    if (source == SqlType.UNKNOWN
        || (target.isObjectReference() && (source.isInteger() || source == SqlType.OID))) {
      return true;
    }
    if (target == SqlType.REGCLASS && (source == SqlType.TEXT || source == SqlType.VARCHAR)) {
      return true;
    }
    Cast cast = findCast(source, target);
    return cast != null && cast.context == CastContext.IMPLICIT;
  }

  /** Returns whether the cast between the types can depend on the session's settings. */
  static boolean readsSettings(SqlType source, SqlType target) {
    return source != target && (isStyled(source) || isZoned(target));
  }

  /**
   * Returns the cast, or null if there is none. Casts to {@code reg} types are functions instead.
   */
  static @Nullable Cast findCast(SqlType source, SqlType target) {

    // Two definitions of one enum meet while a change of it is rolled out.
    if (source.getKeyType() == target.getKeyType()
        || (source.findEnumType() != null && source.getOid() == target.getOid())) {
      return new Cast(CastContext.IMPLICIT, IDENTITY);
    }
    if (source == SqlType.UNKNOWN) {
      return new Cast(CastContext.IMPLICIT, createTextInput(target));
    }
    if (source == SqlType.INTERNAL_CHAR && target == SqlType.INTEGER) {
      return new Cast(
          CastContext.EXPLICIT,
          (value, _) -> (long) ((String) value).chars().findFirst().orElse(0));
    }
    if (source == SqlType.INTEGER && target == SqlType.INTERNAL_CHAR) {
      return new Cast(
          CastContext.EXPLICIT,
          (_, _) -> {
            throw SqlException.createUnsupported("a cast from integer to \"char\"");
          });
    }
    if (target.getCategory() == TypeCategory.STRING) {
      return createCastToString(source, target);
    }
    if (source.getCategory() == TypeCategory.STRING) {
      return new Cast(CastContext.EXPLICIT, createTextInput(target));
    }
    if (source == SqlType.BIT) {
      return BitCasts.findCastFromBit(target);
    }
    if (source.isArray() && target.isArray()) {
      return findArrayCast(source.getElementType(), target.getElementType());
    }
    if (source == SqlType.TIME || target == SqlType.TIME) {
      return TimeFunctions.findCast(source, target);
    }
    if (source.getCategory() == TypeCategory.DATETIME
        && target.getCategory() == TypeCategory.DATETIME) {
      return createDateTimeCast(source, target);
    }
    if (source == SqlType.JSON || source == SqlType.JSONB) {
      return findJsonCast(source, target);
    }
    return NumericCasts.findCast(source, target);
  }

  /** Returns the text that a cast of {@code value} to {@code text} yields. */
  static String convertToText(SqlType type, Object value, EvaluationContext context) {
    return switch (type.getKind()) {
      case BOOLEAN -> value.toString();
      case INET -> Inet.decodeValue((byte[]) value).formatWithPrefix();
      case CHAR -> ValueCodec.stripPadding((String) value);
      default ->
          isStyled(type)
              ? context.getOutputStyle().formatValue(type, value)
              : TypeCodec.of(type).formatText(value, ZoneOffset.UTC);
    };
  }

  private static Conversion createTextInput(SqlType target) {
    TypeCodec codec = TypeCodec.of(target);
    return (value, context) -> codec.parseText((String) value, getZone(target, context));
  }

  private static Cast createCastToString(SqlType source, SqlType target) {
    boolean isImplicit =
        source.getCategory() == TypeCategory.STRING
            && (target == SqlType.TEXT
                || (source != SqlType.NAME
                    && source != SqlType.INTERNAL_CHAR
                    && target != SqlType.INTERNAL_CHAR));
    if ((source == SqlType.BOOLEAN || source == SqlType.INET) && target == SqlType.NAME) {
      return new Cast(
          CastContext.ASSIGNMENT,
          (value, _) -> TypeCodec.of(source).formatText(value, ZoneOffset.UTC));
    }
    Conversion input = createTextInput(target);
    return new Cast(
        isImplicit ? CastContext.IMPLICIT : CastContext.ASSIGNMENT,
        (value, context) -> input.convert(convertToText(source, value, context), context));
  }

  private static @Nullable Cast findArrayCast(SqlType sourceElement, SqlType targetElement) {
    Cast elementCast = findCast(sourceElement, targetElement);
    if (elementCast == null) {
      return null;
    }
    return new Cast(
        elementCast.context,
        (value, context) -> convertElements((List<?>) value, elementCast.conversion, context));
  }

  static List<@Nullable Object> convertElements(
      List<?> elements, Conversion conversion, EvaluationContext context) {
    var results = new ArrayList<@Nullable Object>(elements.size());
    var digits = new DigitCounter();
    for (Object element : elements) {
      digits.countValue(element);
      results.add(element == null ? null : conversion.convert(element, context));
      digits.countValue(results.getLast());
    }
    return results;
  }

  /** Converts through the local timestamp. Date, timestamp and timestamptz widen in this order. */
  private static Cast createDateTimeCast(SqlType source, SqlType target) {
    return new Cast(
        source.getKind().compareTo(target.getKind()) < 0
            ? CastContext.IMPLICIT
            : CastContext.ASSIGNMENT,
        (value, context) -> {
          long local =
              source == SqlType.DATE
                  ? DateTimes.convertDateToTimestamp((Long) value)
                  : DateTimes.convertToLocal((Long) value, getZone(source, context));
          return target == SqlType.DATE
              ? DateTimes.convertTimestampToDate(local)
              : DateTimes.convertToInstant(local, getZone(target, context));
        });
  }

  private static @Nullable Cast findJsonCast(SqlType source, SqlType target) {
    if (target == SqlType.JSON || target == SqlType.JSONB) {
      return new Cast(CastContext.ASSIGNMENT, createTextInput(target));
    }
    Cast scalarCast = findCast(target == SqlType.BOOLEAN ? target : SqlType.NUMERIC, target);
    if (source != SqlType.JSONB || scalarCast == null) {
      return null;
    }
    return new Cast(
        CastContext.EXPLICIT,
        (value, context) ->
            switch (JsonText.parse((String) value)) {
              case JsonValue.JsonBoolean(boolean flag) when target == SqlType.BOOLEAN -> flag;
              case JsonValue.JsonNumber(BigDecimal number) when target != SqlType.BOOLEAN ->
                  scalarCast.conversion.convert(number, context);
              default ->
                  throw TypeErrors.createInvalidParameter(
                      "cannot cast this jsonb value to type " + target.getSqlName());
            });
  }

  private static boolean isStyled(SqlType type) {
    return isZoned(type) || type.getScalarType() == SqlType.INTERVAL;
  }

  private static boolean isZoned(SqlType type) {
    SqlType scalarType = type.getScalarType();
    return scalarType == SqlType.TIMESTAMPTZ || scalarType.isRow();
  }

  /**
   * Returns the session's zone for a type that has a zone, without reading the context otherwise.
   */
  private static ZoneId getZone(SqlType type, EvaluationContext context) {
    return isZoned(type) ? context.getTimeZone() : ZoneOffset.UTC;
  }
}
