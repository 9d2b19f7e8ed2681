package io.kindb.sql.type;

import io.kindb.sql.text.Utf8;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A parsed {@code jsonb} value. */
public sealed interface JsonValue {
  JsonValue NULL = new JsonNull();

  /** The order in which {@code jsonb} keeps object keys: by byte length, then by bytes. */
  Comparator<String> KEY_ORDER =
      Comparator.comparingInt(Utf8::countBytes).thenComparing(ValueOrder::compareCodePoints);

  /** The JSON null, which differs from SQL NULL. */
  record JsonNull() implements JsonValue {}

  record JsonString(String value) implements JsonValue {}

  record JsonNumber(BigDecimal value) implements JsonValue {}

  record JsonBoolean(boolean value) implements JsonValue {}

  record JsonArray(List<JsonValue> elements) implements JsonValue {}

  /** An object whose {@code members} are sorted by {@link #KEY_ORDER}. */
  record JsonObject(SortedMap<String, JsonValue> members) implements JsonValue {
    public static JsonObject createEmpty() {
      return new JsonObject(new TreeMap<>(KEY_ORDER));
    }

    public JsonObject createCopy() {
      return new JsonObject(new TreeMap<>(members));
    }
  }
}
