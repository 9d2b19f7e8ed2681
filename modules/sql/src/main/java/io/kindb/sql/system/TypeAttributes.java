package io.kindb.sql.system;

import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.TypeCategory;
import org.jspecify.annotations.Nullable;

/** The length, precision and scale of a type as information_schema reports them, or null. */
final class TypeAttributes {
  private static final int REAL_PRECISION_BITS = 24;
  private static final int DOUBLE_PRECISION_BITS = 53;
  private static final int DEFAULT_TIME_PRECISION = 6;

  private TypeAttributes() {}

  static @Nullable Integer findMaxLength(ModifiedType type) {
    return type.type().getCategory() == TypeCategory.STRING && type.modifier() >= 0
        ? type.getMaxLength()
        : null;
  }

  static @Nullable Integer findPrecision(ModifiedType type) {
    return switch (type.type().getKind()) {
      case SMALLINT, INTEGER, BIGINT -> type.type().getLength() * Byte.SIZE;
      case REAL -> REAL_PRECISION_BITS;
      case DOUBLE -> DOUBLE_PRECISION_BITS;
      case NUMERIC -> type.modifier() < 0 ? null : type.getPrecision();
      default -> null;
    };
  }

  static @Nullable Integer findPrecisionRadix(ModifiedType type) {
    return switch (type.type().getKind()) {
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> 2;
      case NUMERIC -> 10;
      default -> null;
    };
  }

  static @Nullable Integer findScale(ModifiedType type) {
    return switch (type.type().getKind()) {
      case SMALLINT, INTEGER, BIGINT -> 0;
      case NUMERIC -> type.modifier() < 0 ? null : type.getScale();
      default -> null;
    };
  }

  static @Nullable Integer findTimePrecision(ModifiedType type) {
    return switch (type.type().getKind()) {
      case DATE -> 0;
      case TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL ->
          type.modifier() < 0 ? DEFAULT_TIME_PRECISION : type.modifier();
      default -> null;
    };
  }
}
