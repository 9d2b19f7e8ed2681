package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.JSONB;
import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TEXT_ARRAY;

import io.kindb.sql.type.JsonText;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.JsonValue.JsonArray;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions that test or modify a {@code jsonb} value. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void register(FunctionRegistry registry) {
    registerPredicates(registry);
    registerModifiers(registry);
  }

  private static void registerPredicates(FunctionRegistry registry) {
    addPredicate(
        registry,
        "@>",
        "jsonb_contains",
        JSONB,
        LongCall.limitSteps(
            (arguments, steps) ->
                JsonDocuments.containsDocument(arguments.getJson(0), arguments.getJson(1), steps)));
    addPredicate(
        registry,
        "<@",
        "jsonb_contained",
        JSONB,
        LongCall.limitSteps(
            (arguments, steps) ->
                JsonDocuments.containsDocument(arguments.getJson(1), arguments.getJson(0), steps)));
    addPredicate(
        registry,
        "?",
        "jsonb_exists",
        TEXT,
        arguments ->
            JsonDocuments.collectKeys(arguments.getJson(0)).contains(arguments.getText(1)));
    addPredicate(
        registry,
        "?|",
        "jsonb_exists_any",
        TEXT_ARRAY,
        arguments -> testKeys(arguments).anyMatch(isPresent -> isPresent));
    addPredicate(
        registry,
        "?&",
        "jsonb_exists_all",
        TEXT_ARRAY,
        arguments -> testKeys(arguments).allMatch(isPresent -> isPresent));
  }

  /** JDBC applications call the function, because the driver reads {@code ?} as a parameter. */
  private static void addPredicate(
      FunctionRegistry registry,
      String operator,
      String functionName,
      SqlType rightType,
      ScalarFunction.Body body) {
    registry.addImmutable(Signature.of(operator, BOOLEAN, JSONB, rightType), body);
    registry.addImmutable(Signature.of(functionName, BOOLEAN, JSONB, rightType), body);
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
        Signature.of("jsonb_strip_nulls", JSONB, JSONB),
        arguments -> JsonDocuments.stripNulls(arguments.getJson(0)));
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

  static String formatResult(JsonValue value) {
    String text = JsonText.format(value);
    ValueLimits.checkLength(text.length());
    return text;
  }
}
