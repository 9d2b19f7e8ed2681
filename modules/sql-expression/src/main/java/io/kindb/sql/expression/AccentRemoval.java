package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.Collectors;

/** The function of the extension {@code unaccent}. Its rules are read on first use. */
final class AccentRemoval {
  private static final int MAX_REPLACEMENT_LENGTH = 6;
  private static final Map<Integer, String> REPLACEMENTS = readReplacements();

  private AccentRemoval() {}

  static String removeAccents(Arguments arguments) {
    String text = arguments.getText(0);
    ValueLimits.reserveText(
        text.length()
            + MAX_REPLACEMENT_LENGTH
                * text.chars().filter(character -> character > Byte.MAX_VALUE).count(),
        arguments.getContext());
    var result = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint ->
                result.append(REPLACEMENTS.getOrDefault(codePoint, Character.toString(codePoint))));
    return result.toString();
  }

  private static Map<Integer, String> readReplacements() {
    try (InputStream input =
        requireNonNull(AccentRemoval.class.getResourceAsStream("unaccent.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .collect(
              Collectors.toUnmodifiableMap(
                  line -> line.codePointAt(0),
                  line -> line.substring(line.offsetByCodePoints(0, 1)).strip()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
