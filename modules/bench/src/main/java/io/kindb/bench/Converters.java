package io.kindb.bench;

import io.kindb.bench.schema.Share;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and validates option values. */
public final class Converters {
  private Converters() {}

  /** An integer from 1 to 2^31 - 1. */
  public static final class PositiveInteger implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseInteger(text, 1);
    }
  }

  /** An integer from 0 to 2^31 - 1. */
  public static final class NonNegativeInteger implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseInteger(text, 0);
    }
  }

  /** {@code INDEX/COUNT}. */
  static final class ShareText implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      try {
        return Share.parseText(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException("'" + text + "': " + e.getMessage());
      }
    }
  }

  private static int parseInteger(String text, int minimum) {
    if (!text.matches("\\d{1,10}")
        || Long.parseLong(text) < minimum
        || Long.parseLong(text) > Integer.MAX_VALUE) {
      throw new TypeConversionException(
          "'%s' is not an integer from %d to %d".formatted(text, minimum, Integer.MAX_VALUE));
    }
    return Integer.parseInt(text);
  }
}
