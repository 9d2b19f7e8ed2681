package io.kindb.bench.differential;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The column types of generated tables. */
enum ValueType {
  SMALLINT,
  INTEGER,
  BIGINT,
  TEXT,
  /** Of length 3, which holds every generated text. */
  VARCHAR,
  UUID,
  BOOLEAN,
  NUMERIC;

  /** Returns the type that {@code format_type} calls {@code name}. */
  static ValueType parseName(String name) {
    return name.startsWith("character varying") ? VARCHAR : valueOf(name.toUpperCase(Locale.ROOT));
  }

  String formatName() {
    return this == VARCHAR ? "varchar(3)" : name().toLowerCase(Locale.ROOT);
  }

  boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  /** Returns the value with the given small ordinal, as a query would return it. */
  String createValue(int ordinal) {
    return switch (this) {
      case SMALLINT, INTEGER, BIGINT -> Integer.toString(ordinal);
      case TEXT, VARCHAR -> "k" + ordinal;
      case UUID -> "00000000-0000-4000-8000-%012x".formatted(ordinal);
      case BOOLEAN -> ordinal % 2 == 0 ? "f" : "t";
      case NUMERIC -> BigDecimal.valueOf(ordinal * 125L, 2).toPlainString();
    };
  }

  String formatLiteral(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    return switch (this) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> value;
      case TEXT, VARCHAR, UUID -> "'" + value + "'";
      case BOOLEAN -> Boolean.toString(value.equals("t"));
    };
  }
}
