package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.JsonOrder;
import io.kindb.sql.type.JsonValue;
import io.kindb.sql.type.JsonValue.JsonArray;
import io.kindb.sql.type.JsonValue.JsonObject;
import io.kindb.sql.type.JsonValue.JsonString;
import io.kindb.sql.type.TypeErrors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Navigation, containment and modification of {@code jsonb} documents, which are never mutated. */
final class JsonDocuments {
  private JsonDocuments() {}

  /** Returns an array's element. A negative {@code index} counts from the end. */
  private static @Nullable JsonValue findElement(JsonValue document, long index) {
    if (!(document instanceof JsonArray(List<JsonValue> elements))) {
      return null;
    }
    long position = index < 0 ? index + elements.size() : index;
    return position >= 0 && position < elements.size() ? elements.get((int) position) : null;
  }

  private static @Nullable JsonValue findMember(JsonValue document, String key) {
    return document instanceof JsonObject object ? object.members().get(key) : null;
  }

  /** Removes the members whose value is the JSON null, at every level. */
  static JsonValue stripNulls(JsonValue document) {
    if (document instanceof JsonObject object) {
      JsonObject copy = object.createCopy();
      copy.members().values().removeIf(JsonValue.NULL::equals);
      copy.members().replaceAll((_, value) -> stripNulls(value));
      return copy;
    }
    return document instanceof JsonArray array
        ? new JsonArray(array.elements().stream().map(JsonDocuments::stripNulls).toList())
        : document;
  }

  /** Returns an object's keys, or the strings that are an array's elements or the document. */
  static Set<String> collectKeys(JsonValue document) {
    return document instanceof JsonObject object
        ? object.members().keySet()
        : wrapInArray(document).stream()
            .flatMap(
                element ->
                    element instanceof JsonString(String text) ? Stream.of(text) : Stream.empty())
            .collect(Collectors.toSet());
  }

  static boolean isEmpty(JsonValue document) {
    return document instanceof JsonObject object
        ? object.members().isEmpty()
        : wrapInArray(document).isEmpty();
  }

  /** Implements {@code @>}. At the top level only, an array contains a bare scalar. */
  static boolean containsDocument(JsonValue container, JsonValue part, StepCounter steps) {
    return containsValue(
        container,
        (container instanceof JsonArray && isScalar(part)) ? new JsonArray(List.of(part)) : part,
        steps);
  }

  static JsonValue concatenate(JsonValue left, JsonValue right) {
    if (left instanceof JsonObject leftObject && right instanceof JsonObject rightObject) {
      JsonObject merged = leftObject.createCopy();
      merged.members().putAll(rightObject.members());
      return merged;
    }
    return new JsonArray(
        Stream.concat(wrapInArray(left).stream(), wrapInArray(right).stream()).toList());
  }

  /** Removes the members with these keys, or the elements that are these strings. */
  static JsonValue removeKeys(JsonValue document, List<?> keyList) {
    var keys = new HashSet<Object>(keyList);
    if (checkContainer(document) instanceof JsonObject object) {
      JsonObject copy = object.createCopy();
      copy.members().keySet().removeIf(keys::contains);
      return copy;
    }
    return new JsonArray(
        wrapInArray(document).stream()
            .filter(element -> !(element instanceof JsonString(String text) && keys.contains(text)))
            .toList());
  }

  /**
   * Replaces the value at {@code path}, or removes it if {@code replacement} is null.
   *
   * @param createsMissing whether to add the value if only the last step of the path is missing
   */
  static JsonValue replaceAtPath(
      JsonValue document, List<?> path, @Nullable JsonValue replacement, boolean createsMissing) {
    if (path.isEmpty() || isScalar(document)) {
      return document;
    }
    if (!(path.getFirst() instanceof String step)) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    boolean isLastStep = path.size() == 1;
    JsonValue child =
        document instanceof JsonArray
            ? findElement(document, parseIndex(step))
            : findMember(document, step);
    if (child == null && !(isLastStep && createsMissing)) {
      return document;
    }
    JsonValue newChild =
        (child == null || isLastStep)
            ? replacement
            : replaceAtPath(child, path.subList(1, path.size()), replacement, createsMissing);
    if (document instanceof JsonObject object) {
      JsonObject copy = object.createCopy();
      copy.members().compute(step, (_, _) -> newChild);
      return copy;
    }
    var elements = new ArrayList<>(wrapInArray(document));
    int index = parseIndex(step);
    int position = Math.clamp(index < 0 ? index + elements.size() : index, 0, elements.size());
    if (child != null) {
      elements.remove(position);
    }
    if (newChild != null) {
      elements.add(position, newChild);
    }
    return new JsonArray(elements);
  }

  static JsonValue checkContainer(JsonValue document) {
    if (isScalar(document)) {
      throw TypeErrors.createInvalidParameter("cannot modify a scalar jsonb value");
    }
    return document;
  }

  static boolean isScalar(JsonValue value) {
    return !(value instanceof JsonArray || value instanceof JsonObject);
  }

  private static boolean containsValue(
      @Nullable JsonValue container, JsonValue part, StepCounter steps) {
    steps.addSteps(1);
    return switch (part) {
      case JsonObject object ->
          container instanceof JsonObject
              && object.members().entrySet().stream()
                  .allMatch(
                      member ->
                          containsValue(
                              findMember(container, member.getKey()), member.getValue(), steps));
      case JsonArray array ->
          container instanceof JsonArray(List<JsonValue> candidates)
              && array.elements().stream()
                  .allMatch(
                      element ->
                          candidates.stream()
                              .anyMatch(candidate -> containsValue(candidate, element, steps)));
      default -> container != null && JsonOrder.compare(container, part) == 0;
    };
  }

  private static List<JsonValue> wrapInArray(JsonValue value) {
    return value instanceof JsonArray array ? array.elements() : List.of(value);
  }

  private static int parseIndex(String step) {
    Integer index = tryParseIndex(step);
    if (index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
    }
    return index;
  }

  static @Nullable Integer tryParseIndex(String step) {
    try {
      return Integer.valueOf(step.stripLeading());
    } catch (NumberFormatException _) {
      return null;
    }
  }
}
