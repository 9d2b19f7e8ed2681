package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.ANY;
import static io.kindb.sql.type.SqlType.ANY_ELEMENT;
import static io.kindb.sql.type.SqlType.BIGINT;
import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.DOUBLE;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.JSON;
import static io.kindb.sql.type.SqlType.JSONB;
import static io.kindb.sql.type.SqlType.NUMERIC;
import static io.kindb.sql.type.SqlType.REAL;
import static io.kindb.sql.type.SqlType.SMALLINT;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.JsonValue.JsonArray;
import io.kindb.sql.type.JsonValue.JsonBoolean;
import io.kindb.sql.type.JsonValue.JsonNull;
import io.kindb.sql.type.JsonValue.JsonNumber;
import io.kindb.sql.type.JsonValue.JsonObject;
import io.kindb.sql.type.JsonValue.JsonString;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions on {@code jsonb}. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void register(FunctionRegistry registry) {
    addAccessors(
        registry,
        "->",
        TEXT,
        arguments -> JsonDocuments.findMember(arguments.getJson(0), arguments.getText(1)));
    addAccessors(registry, "->", INTEGER, JsonFunctions::findElement);
    addAccessors(
        registry,
        "#>",
        TEXT_ARRAY,
        arguments -> JsonDocuments.findAtPath(arguments.getJson(0), arguments.getArray(1)));
    registerPredicates(registry);
    registerModifiers(registry);
    registerConstructors(registry);
    registry.addImmutable(
        Signature.of("jsonb_typeof", TEXT, JSONB), arguments -> getKindName(arguments.getJson(0)));
    registry.addImmutable(
        Signature.of("jsonb_array_length", INTEGER, JSONB),
        arguments -> (long) getElements(arguments).size());
    registry.addSetFunction(
        Signature.of("jsonb_array_elements", JSONB, JSONB),
        arguments -> getElements(arguments).stream().map(JsonText::format).iterator());
    registry.addSetFunction(
        Signature.of("jsonb_array_elements_text", TEXT, JSONB),
        arguments -> getElements(arguments).stream().map(JsonFunctions::convertToText).iterator());
    registry.addSetFunction(
        Signature.of("jsonb_object_keys", TEXT, JSONB),
        arguments -> {
          if (!(arguments.getJson(0) instanceof JsonObject object)) {
            throw TypeErrors.createInvalidParameter(
                "cannot call jsonb_object_keys on a non-object");
          }
          return object.members().keySet().iterator();
        });
  }

  /** Adds an operator that yields jsonb, and its variant with a second arrow that yields text. */
  private static void addAccessors(
      FunctionRegistry registry,
      String operator,
      SqlType selectorType,
      Function<Arguments, @Nullable JsonValue> selector) {
    registry.addImmutable(
        Signature.of(operator, JSONB, JSONB, selectorType),
        arguments -> {
          JsonValue value = selector.apply(arguments);
          return value == null ? null : JsonText.format(value);
        });
    registry.addImmutable(
        Signature.of(operator + ">", TEXT, JSONB, selectorType),
        arguments -> convertToText(selector.apply(arguments)));
  }

  private static void registerPredicates(FunctionRegistry registry) {
    registry.addImmutable(
        Signature.of("@>", BOOLEAN, JSONB, JSONB),
        LongCall.limitSteps(
            (arguments, steps) ->
                JsonDocuments.containsDocument(arguments.getJson(0), arguments.getJson(1), steps)));
    registry.addImmutable(
        Signature.of("<@", BOOLEAN, JSONB, JSONB),
        LongCall.limitSteps(
            (arguments, steps) ->
                JsonDocuments.containsDocument(arguments.getJson(1), arguments.getJson(0), steps)));
    registry.addImmutable(
        Signature.of("?", BOOLEAN, JSONB, TEXT),
        arguments ->
            JsonDocuments.collectKeys(arguments.getJson(0)).contains(arguments.getText(1)));
    registry.addImmutable(
        Signature.of("?|", BOOLEAN, JSONB, TEXT_ARRAY),
        arguments -> testKeys(arguments).anyMatch(isPresent -> isPresent));
    registry.addImmutable(
        Signature.of("?&", BOOLEAN, JSONB, TEXT_ARRAY),
        arguments -> testKeys(arguments).allMatch(isPresent -> isPresent));
  }

  private static void registerModifiers(FunctionRegistry registry) {
    BiConsumer<Signature, Function<Arguments, JsonValue>> addModifier =
        (signature, body) ->
            registry.addImmutable(signature, arguments -> formatResult(body.apply(arguments)));
    addModifier.accept(
        Signature.of("||", JSONB, JSONB, JSONB),
        arguments -> JsonDocuments.concatenate(arguments.getJson(0), arguments.getJson(1)));
    addModifier.accept(
        Signature.of("-", JSONB, JSONB, TEXT),
        arguments -> JsonDocuments.removeKeys(arguments.getJson(0), List.of(arguments.getText(1))));
    addModifier.accept(
        Signature.of("-", JSONB, JSONB, TEXT_ARRAY),
        arguments -> JsonDocuments.removeKeys(arguments.getJson(0), arguments.getArray(1)));
    addModifier.accept(
        Signature.of("-", JSONB, JSONB, INTEGER),
        arguments ->
            JsonDocuments.replaceAtPath(
                new JsonArray(getElements(arguments)),
                List.of(arguments.convertToText(1)),
                null,
                false));
    addModifier.accept(
        Signature.of("#-", JSONB, JSONB, TEXT_ARRAY),
        arguments -> replaceAtPath(arguments, null, false));
    addModifier.accept(
        Signature.of("jsonb_set", JSONB, JSONB, TEXT_ARRAY, JSONB),
        arguments -> replaceAtPath(arguments, arguments.getJson(2), true));
    addModifier.accept(
        Signature.of("jsonb_set", JSONB, JSONB, TEXT_ARRAY, JSONB, BOOLEAN),
        arguments -> replaceAtPath(arguments, arguments.getJson(2), arguments.getBoolean(3)));
  }

  private static void registerConstructors(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("to_jsonb", JSONB, ANY_ELEMENT),
        arguments -> formatResult(convertArgument(arguments, 0)));
    ScalarFunction.Body buildArray =
        arguments ->
            formatResult(
                new JsonArray(
                    IntStream.range(0, arguments.getCount())
                        .mapToObj(index -> convertArgument(arguments, index))
                        .toList()));
    registry.addNullAccepting(Signature.of("jsonb_build_array", JSONB), buildArray);
    registry.addNullAccepting(Signature.ofVariadic("jsonb_build_array", JSONB, ANY), buildArray);
    registry.addNullAccepting(
        Signature.of("jsonb_build_object", JSONB), JsonFunctions::buildObject);
    registry.addNullAccepting(
        Signature.ofVariadic("jsonb_build_object", JSONB, ANY), JsonFunctions::buildObject);
  }

  /** PostgreSQL stores a top-level scalar as an array of one element, and subscripts it as such. */
  private static @Nullable JsonValue findElement(Arguments arguments) {
    JsonValue document = arguments.getJson(0);
    return JsonDocuments.findElement(
        JsonDocuments.isScalar(document) ? new JsonArray(List.of(document)) : document,
        arguments.getLong(1));
  }

  private static JsonValue replaceAtPath(
      Arguments arguments, @Nullable JsonValue replacement, boolean createsMissing) {
    JsonValue document = JsonDocuments.checkContainer(arguments.getJson(0));
    // PostgreSQL does not validate the path if the document is empty and nothing can be added.
    return !createsMissing && JsonDocuments.isEmpty(document)
        ? document
        : JsonDocuments.replaceAtPath(document, arguments.getArray(1), replacement, createsMissing);
  }

  private static Stream<Boolean> testKeys(Arguments arguments) {
    Set<String> keys = JsonDocuments.collectKeys(arguments.getJson(0));
    return arguments.getArray(1).stream()
        .filter(Objects::nonNull)
        .map(key -> keys.contains((String) key));
  }

  private static List<JsonValue> getElements(Arguments arguments) {
    if (!(arguments.getJson(0) instanceof JsonArray array)) {
      throw TypeErrors.createInvalidParameter("the jsonb value is not an array");
    }
    return array.elements();
  }

  private static String buildObject(Arguments arguments) {
    if (arguments.getCount() % 2 != 0) {
      throw TypeErrors.createInvalidParameter("argument list must have even number of elements");
    }
    JsonObject object = JsonObject.createEmpty();
    for (int index = 0; index < arguments.getCount(); index += 2) {
      JsonValue key = convertArgument(arguments, index);
      String keyText = convertToText(key);
      if (keyText == null || !JsonDocuments.isScalar(key)) {
        throw TypeErrors.createInvalidParameter(
            "argument " + (index + 1) + ": key must be a non-null scalar");
      }
      object.members().put(keyText, convertArgument(arguments, index + 1));
    }
    return formatResult(object);
  }

  private static JsonValue convertArgument(Arguments arguments, int index) {
    return convertToJson(arguments.getType(index), arguments.findValue(index), arguments);
  }

  private static JsonValue convertToJson(
      SqlType type, @Nullable Object value, Arguments arguments) {
    if (value == null) {
      return JsonValue.NULL;
    }
    if (value instanceof List<?> elements) {
      return new JsonArray(
          elements.stream()
              .map(element -> convertToJson(type.getElementType(), element, arguments))
              .toList());
    }
    String text = TypeCodec.of(type).formatText(value, arguments.getTimeZone());
    return switch (type) {
      case BOOLEAN -> new JsonBoolean((Boolean) value);
      case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> JsonText.parse(text);
      case REAL, DOUBLE ->
          Double.isFinite((Double) value) ? JsonText.parse(text) : new JsonString(text);
      case TIMESTAMP, TIMESTAMPTZ ->
          new JsonString(text.replaceFirst(" ", "T").replaceFirst("T.*[+-]\\d\\d(?=$| )", "$0:00"));
      default -> new JsonString(text);
    };
  }

  private static @Nullable String convertToText(@Nullable JsonValue value) {
    if (value == null || value instanceof JsonNull) {
      return null;
    }
    return value instanceof JsonString(String text) ? text : JsonText.format(value);
  }

  private static String getKindName(JsonValue value) {
    return switch (value) {
      case JsonNull _ -> "null";
      case JsonString _ -> "string";
      case JsonNumber _ -> "number";
      case JsonBoolean _ -> "boolean";
      case JsonArray _ -> "array";
      case JsonObject _ -> "object";
    };
  }

  private static String formatResult(JsonValue value) {
    String text = JsonText.format(value);
    ValueLimits.checkLength(text.length());
    return text;
  }
}
