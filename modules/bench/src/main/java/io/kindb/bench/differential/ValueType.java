package io.kindb.bench.differential;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
  NUMERIC,
  INTEGER_ARRAY,
  JSONB,
  /** A domain over integer that refuses 13, and that all cases share. */
  CASE_DOMAIN,
  /** The enum of {@link #CREATE_ENUM}, which all cases share. */
  CASE_ENUM;

  /** The labels descend, so their order differs from that of their texts. */
  static final String CREATE_ENUM =
      IntStream.rangeClosed(0, 40)
          .mapToObj(index -> "'k" + (40 - index) + "'")
          .collect(Collectors.joining(", ", "CREATE TYPE case_enum AS ENUM (", ")"));

  /** Returns the type that {@code format_type} calls {@code name}. */
  static ValueType parseName(String name) {
    return name.startsWith("character varying")
        ? VARCHAR
        : valueOf(name.replace("[]", "_array").toUpperCase(Locale.ROOT));
  }

  String formatName() {
    return this == VARCHAR ? "varchar(3)" : name().toLowerCase(Locale.ROOT).replace("_array", "[]");
  }

  boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  /** Returns the value with the given small ordinal, as a query would return it. */
  String createValue(int ordinal) {
    return switch (this) {
      case SMALLINT, INTEGER, BIGINT, CASE_DOMAIN -> Integer.toString(ordinal);
      case TEXT, VARCHAR, CASE_ENUM -> "k" + ordinal;
      case INTEGER_ARRAY ->
          ordinal < 10
              ? "{" + ordinal + "}"
              : "{%d,%s}".formatted(ordinal / 10, ordinal % 10 == 0 ? "NULL" : ordinal % 10);
      case JSONB -> "{\"n\": " + ordinal + "}";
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
      case SMALLINT, INTEGER, BIGINT, NUMERIC, CASE_DOMAIN -> value;
      case TEXT, VARCHAR, UUID, INTEGER_ARRAY, JSONB, CASE_ENUM -> "'" + value + "'";
      case BOOLEAN -> Boolean.toString(value.equals("t"));
    };
  }
}
