package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY;
import static io.kindb.sql.type.SqlType.ANY_NON_ARRAY;
import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.CHAR;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The functions and operators on text. Case mapping follows Unicode's one-to-one mappings. */
final class StringFunctions {
  private StringFunctions() {}

  static void register(FunctionRegistry registry) {
    registerConcatenation(registry);
    registerMeasures(registry);
    registerSubstrings(registry);
    registerTrimming(registry);
    addTransformation(
        registry, "lower", text -> Strings.mapCharacters(text, Character::toLowerCase));
    addTransformation(
        registry, "upper", text -> Strings.mapCharacters(text, Character::toUpperCase));
    addTransformation(registry, "initcap", StringFunctions::capitalizeWords);
    addTransformation(registry, "reverse", text -> new StringBuilder(text).reverse().toString());
    addTransformation(registry, "quote_literal", FormatFunction::quoteLiteral);
    registry.addImmutable(
        Signature.of("repeat", TEXT, TEXT, INTEGER),
        arguments -> {
          recordResultLength(arguments, arguments.getText(0).length() * arguments.getLong(1));
          return Strings.repeat(arguments.getText(0), arguments.getLong(1));
        });
    registry.addImmutable(
        Signature.of("replace", TEXT, TEXT, TEXT, TEXT), StringFunctions::replaceText);
    registry.addImmutable(
        Signature.of("translate", TEXT, TEXT, TEXT, TEXT), StringFunctions::translateCharacters);
    registry.addImmutable(
        Signature.of("starts_with", BOOLEAN, TEXT, TEXT),
        arguments -> arguments.getText(0).startsWith(arguments.getText(1)));
    registry.addImmutable(
        Signature.of("ascii", INTEGER, TEXT),
        arguments -> (long) arguments.getText(0).codePoints().findFirst().orElse(0));
    registry.addImmutable(
        Signature.of("chr", TEXT, INTEGER), arguments -> convertCodePoint(arguments.getInt(0)));
    registry.addImmutable(
        Signature.of("to_hex", TEXT, INTEGER),
        arguments -> Integer.toHexString(arguments.getInt(0)));
    registry.addImmutable(
        Signature.of("to_hex", TEXT, BIGINT), arguments -> Long.toHexString(arguments.getLong(0)));
  }

  private static void addTransformation(
      FunctionRegistry registry, String name, UnaryOperator<String> transformation) {
    registry.addImmutable(
        Signature.of(name, TEXT, TEXT), arguments -> transformation.apply(arguments.getText(0)));
  }

  private static void registerConcatenation(FunctionRegistry registry) {
    ScalarFunction.Body concatenate =
        arguments ->
            Strings.join("", List.of(arguments.convertToText(0), arguments.convertToText(1)));
    registry.addImmutable(Signature.of("||", TEXT, TEXT, TEXT), concatenate);
    registry.addStable(Signature.of("||", TEXT, TEXT, ANY_NON_ARRAY), concatenate);
    registry.addStable(Signature.of("||", TEXT, ANY_NON_ARRAY, TEXT), concatenate);
    registry.addNullAccepting(
        Signature.ofVariadic("concat", TEXT, ANY), arguments -> joinArguments(arguments, "", 0));
    registry.addNullAccepting(
        Signature.ofVariadic("concat_ws", TEXT, TEXT, ANY),
        arguments ->
            arguments.findValue(0) instanceof String delimiter
                ? joinArguments(arguments, delimiter, 1)
                : null);
  }

  private static void registerMeasures(FunctionRegistry registry) {
    for (String name : List.of("length", "char_length", "character_length")) {
      registry.addImmutable(
          Signature.of(name, INTEGER, TEXT),
          arguments -> Strings.countCharacters(arguments.getText(0)));
    }
    for (SqlType type : List.of(TEXT, CHAR)) {
      registry.addImmutable(
          Signature.of("octet_length", INTEGER, type),
          arguments -> (long) arguments.getText(0).getBytes(StandardCharsets.UTF_8).length);
    }
    for (String name : List.of("position", "strpos")) {
      registry.addImmutable(
          Signature.of(name, INTEGER, TEXT, TEXT),
          arguments -> {
            int index =
                new SubstringFinder(arguments.getText(1)).findIndex(arguments.getText(0), 0);
            return index < 0 ? 0L : arguments.getText(0).codePointCount(0, index) + 1L;
          });
    }
  }

  private static void registerSubstrings(FunctionRegistry registry) {
    for (String name : List.of("substring", "substr")) {
      registry.addImmutable(
          Signature.of(name, TEXT, TEXT, INTEGER),
          arguments ->
              Strings.extractRange(arguments.getText(0), arguments.getLong(1), Long.MAX_VALUE));
      registry.addImmutable(
          Signature.of(name, TEXT, TEXT, INTEGER, INTEGER),
          arguments -> {
            if (arguments.getLong(2) < 0) {
              throw new SqlException(
                  SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
            }
            return Strings.extractRange(
                arguments.getText(0),
                arguments.getLong(1),
                arguments.getLong(1) + arguments.getLong(2));
          });
    }
    registry.addImmutable(
        Signature.of("left", TEXT, TEXT, INTEGER),
        arguments -> {
          long count = arguments.getLong(1);
          return Strings.extractRange(
              arguments.getText(0),
              1,
              1 + count + (count < 0 ? Strings.countCharacters(arguments.getText(0)) : 0));
        });
    registry.addImmutable(
        Signature.of("right", TEXT, TEXT, INTEGER),
        arguments -> {
          long count = arguments.getLong(1);
          // PostgreSQL's negation of this count overflows, so it skips no character.
          if (count == Integer.MIN_VALUE) {
            return arguments.getText(0);
          }
          return Strings.extractRange(
              arguments.getText(0),
              1 - count + (count < 0 ? 0 : Strings.countCharacters(arguments.getText(0))),
              Long.MAX_VALUE);
        });
    registry.addImmutable(
        Signature.of("split_part", TEXT, TEXT, TEXT, INTEGER), StringFunctions::extractField);
  }

  private static void registerTrimming(FunctionRegistry registry) {
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      ScalarFunction.Body trim =
          arguments ->
              Strings.trim(
                  arguments.getText(0),
                  arguments.getOptionalText(1, " "),
                  !name.equals("rtrim"),
                  !name.equals("ltrim"));
      registry.addImmutable(Signature.of(name, TEXT, TEXT), trim);
      registry.addImmutable(Signature.of(name, TEXT, TEXT, TEXT), trim);
    }
    for (String name : List.of("lpad", "rpad")) {
      ScalarFunction.Body pad =
          arguments -> {
            recordResultLength(arguments, arguments.getLong(1));
            return Strings.pad(
                arguments.getText(0),
                arguments.getLong(1),
                arguments.getOptionalText(2, " "),
                name.equals("lpad"));
          };
      registry.addImmutable(Signature.of(name, TEXT, TEXT, INTEGER), pad);
      registry.addImmutable(Signature.of(name, TEXT, TEXT, INTEGER, TEXT), pad);
    }
  }

  /** Reports the work before it is done, so that constant folding never builds a long result. */
  private static void recordResultLength(Arguments arguments, long length) {
    arguments.getContext().recordWork(Math.clamp(length, 0, ValueLimits.MAX_LENGTH));
    ValueLimits.checkLength(length);
    ValueLimits.reserveText(length, arguments.getContext());
  }

  private static String replaceText(Arguments arguments) {
    List<String> parts =
        Strings.split(arguments.getText(0), arguments.getText(1), arguments.getContext());
    recordResultLength(arguments, (parts.size() - 1L) * arguments.getText(2).length());
    return Strings.join(arguments.getText(2), parts);
  }

  private static String joinArguments(Arguments arguments, String delimiter, int firstIndex) {
    return Strings.join(
        delimiter,
        IntStream.range(firstIndex, arguments.getCount())
            .filter(index -> arguments.findValue(index) != null)
            .mapToObj(
                index ->
                    arguments
                        .getOutputStyle()
                        .formatValue(arguments.getType(index), arguments.getValue(index)))
            .toList());
  }

  private static String extractField(Arguments arguments) {
    long position = arguments.getLong(2);
    if (position == 0) {
      throw TypeErrors.createInvalidParameter("field position must not be zero");
    }
    List<String> fields =
        Strings.split(arguments.getText(0), arguments.getText(1), arguments.getContext());
    long index = position > 0 ? position - 1 : fields.size() + position;
    return index >= 0 && index < fields.size() ? fields.get((int) index) : "";
  }

  private static String translateCharacters(Arguments arguments) {
    int[] sources = arguments.getText(1).codePoints().toArray();
    int[] targets = arguments.getText(2).codePoints().toArray();
    var targetsBySource = new Int2IntOpenHashMap();
    for (int index = 0; index < sources.length; index++) {
      targetsBySource.putIfAbsent(sources[index], index < targets.length ? targets[index] : -1);
    }
    var output = new StringBuilder();
    arguments
        .getText(0)
        .codePoints()
        .map(character -> targetsBySource.getOrDefault(character, character))
        .filter(character -> character >= 0)
        .forEach(output::appendCodePoint);
    return output.toString();
  }

  private static String capitalizeWords(String text) {
    var output = new StringBuilder();
    boolean isInWord = false;
    for (int character : text.codePoints().toArray()) {
      output.appendCodePoint(
          isInWord ? Character.toLowerCase(character) : Character.toUpperCase(character));
      isInWord = Character.isLetterOrDigit(character);
    }
    return output.toString();
  }

  private static String convertCodePoint(int codePoint) {
    if (codePoint < 0) {
      throw TypeErrors.createInvalidParameter("character number must be positive");
    }
    if (codePoint == 0
        || !Character.isValidCodePoint(codePoint)
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character is not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }
}
