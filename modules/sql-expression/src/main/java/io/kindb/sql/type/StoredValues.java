package io.kindb.sql.type;

import java.util.List;

/**
 * Applies the limits of input to the computed values that a statement stores, so that the text of
 * each is valid input. Other computed values, such as a large {@code json_agg}, may exceed them.
 */
public final class StoredValues {
  private StoredValues() {}

  public static boolean hasLimits(SqlType type) {
    SqlType scalarType = type.getScalarType();
    return scalarType == SqlType.JSON
        || scalarType == SqlType.JSONB
        || (scalarType == SqlType.NUMERIC && type.isArray());
  }

  /** Returns {@code value}, whose type {@linkplain #hasLimits has limits}, or throws 54000. */
  public static Object checkValue(Object value) {
    var digits = new DigitCounter();
    for (Object element : value instanceof List<?> elements ? elements : List.of(value)) {
      digits.countValue(element);
      if (element instanceof String json) {
        JsonText.checkLimits(json);
      }
    }
    return value;
  }
}
