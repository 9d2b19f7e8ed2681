package io.kindb.sql.type;

import io.kindb.sql.type.JsonValue.JsonArray;
import io.kindb.sql.type.JsonValue.JsonBoolean;
import io.kindb.sql.type.JsonValue.JsonNull;
import io.kindb.sql.type.JsonValue.JsonNumber;
import io.kindb.sql.type.JsonValue.JsonObject;
import io.kindb.sql.type.JsonValue.JsonString;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The order of {@code jsonb}: by kind, then by member count, then member by member. */
public final class JsonOrder {
  private JsonOrder() {}

  /** Compares two documents. As in PostgreSQL, an empty top-level array precedes every scalar. */
  public static int compare(JsonValue left, JsonValue right) {
    int order = Boolean.compare(!isEmptyArray(left), !isEmptyArray(right));
    return order != 0 ? order : compareNested(left, right);
  }

  /** Returns the document's text with all numbers at their minimal scale. */
  static Object createHashKey(String text) {
    return JsonText.format(normalizeNumbers(JsonText.parse(text)));
  }

  private static JsonValue normalizeNumbers(JsonValue value) {
    return switch (value) {
      case JsonNumber number -> new JsonNumber(Numerics.stripTrailingZeros(number.value()));
      case JsonArray array ->
          new JsonArray(array.elements().stream().map(JsonOrder::normalizeNumbers).toList());
      case JsonObject object -> {
        JsonObject copy = object.createCopy();
        copy.members().replaceAll((_, member) -> normalizeNumbers(member));
        yield copy;
      }
      case JsonNull _, JsonString _, JsonBoolean _ -> value;
    };
  }

  private static int compareNested(JsonValue left, JsonValue right) {
    if (getKindRank(left) != getKindRank(right)) {
      return Integer.compare(getKindRank(left), getKindRank(right));
    }
    return switch (left) {
      case JsonNull _ -> 0;
      case JsonString(String text) ->
          ValueOrder.compareCodePoints(text, ((JsonString) right).value());
      case JsonNumber(BigDecimal number) -> number.compareTo(((JsonNumber) right).value());
      case JsonBoolean(boolean flag) -> Boolean.compare(flag, ((JsonBoolean) right).value());
      case JsonArray array -> compareSequences(array.elements(), ((JsonArray) right).elements());
      case JsonObject object ->
          compareSequences(flattenMembers(object), flattenMembers((JsonObject) right));
    };
  }

  private static int compareSequences(List<JsonValue> left, List<JsonValue> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareNested(left.get(index), right.get(index));
    }
    return order;
  }

  private static List<JsonValue> flattenMembers(JsonObject object) {
    var sequence = new ArrayList<JsonValue>();
    object
        .members()
        .forEach((key, member) -> Collections.addAll(sequence, new JsonString(key), member));
    return sequence;
  }

  private static boolean isEmptyArray(JsonValue value) {
    return value instanceof JsonArray array && array.elements().isEmpty();
  }

  private static int getKindRank(JsonValue value) {
    return switch (value) {
      case JsonNull _ -> 0;
      case JsonString _ -> 1;
      case JsonNumber _ -> 2;
      case JsonBoolean _ -> 3;
      case JsonArray _ -> 4;
      case JsonObject _ -> 5;
    };
  }
}
