package io.kindb.sql.expression;

import io.kindb.sql.type.JsonSource;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions that read parts of a {@code json} or {@code jsonb} value. */
record JsonAccessors(FunctionRegistry registry, SqlType type) {
  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(SqlType.JSON, SqlType.JSONB)) {
      var accessors = new JsonAccessors(registry, type);
      accessors.registerSelectors();
      accessors.registerIterators();
    }
  }

  private void registerSelectors() {
    addSelector(
        Signature.of("->", type, type, SqlType.TEXT),
        ">",
        arguments -> findMember(arguments.getText(0), arguments.getText(1)));
    addSelector(Signature.of("->", type, type, SqlType.INTEGER), ">", this::findElement);
    addSelector(
        Signature.of("#>", type, type, SqlType.TEXT_ARRAY),
        ">",
        arguments -> findAtPath(arguments.getText(0), arguments.getArray(1)));
    addSelector(
        Signature.ofVariadic(getName("extract_path"), type, type, SqlType.TEXT),
        "_text",
        arguments ->
            findAtPath(
                arguments.getText(0), arguments.getValues().subList(1, arguments.getCount())));
    registry.addImmutable(
        Signature.of(getName("typeof"), SqlType.TEXT, type),
        arguments -> JsonSource.getKindName(arguments.getText(0)));
    registry.addImmutable(
        Signature.of(getName("array_length"), SqlType.INTEGER, type),
        arguments -> streamElements(arguments).count());
  }

  private void registerIterators() {
    registry.addSetFunction(
        Signature.of(getName("array_elements"), type, type),
        arguments -> streamElements(arguments).iterator());
    registry.addSetFunction(
        Signature.of(getName("array_elements_text"), SqlType.TEXT, type),
        arguments -> streamElements(arguments).map(JsonSource::convertToText).iterator());
    registry.addSetFunction(
        Signature.of(getName("object_keys"), SqlType.TEXT, type),
        arguments -> streamMembers(arguments).map(JsonSource.Part::key).iterator());
    registry.addSetFunction(
        Signature.of(getName("each"), createMemberType(type), type),
        arguments ->
            streamMembers(arguments)
                .map(member -> new Object[] {member.key(), member.text()})
                .iterator());
    registry.addSetFunction(
        Signature.of(getName("each_text"), createMemberType(SqlType.TEXT), type),
        arguments ->
            streamMembers(arguments)
                .map(
                    member ->
                        new @Nullable Object[] {
                          member.key(), JsonSource.convertToText(member.text())
                        })
                .iterator());
  }

  /** Adds {@code signature}, and its variant that has {@code textSuffix} and yields text. */
  private void addSelector(
      Signature signature, String textSuffix, Function<Arguments, @Nullable String> selector) {
    registry.addImmutable(signature, selector::apply);
    registry.addImmutable(
        new Signature(
            signature.name() + textSuffix,
            SqlType.TEXT,
            signature.parameterTypes(),
            signature.isVariadic()),
        arguments -> {
          String part = selector.apply(arguments);
          return part == null ? null : JsonSource.convertToText(part);
        });
  }

  private String getName(String suffix) {
    return type.getInternalName() + "_" + suffix;
  }

  private @Nullable String findMember(String text, String key) {
    return JsonSource.findMember(text, key, type == SqlType.JSONB);
  }

  /**
   * PostgreSQL stores a {@code jsonb} scalar as an array of one element, and subscripts it as such.
   */
  private @Nullable String findElement(Arguments arguments) {
    String text = arguments.getText(0);
    boolean isWrapped =
        type == SqlType.JSONB && !JsonSource.isArray(text) && !JsonSource.isObject(text);
    return JsonSource.findElement(isWrapped ? "[" + text + "]" : text, arguments.getLong(1));
  }

  private @Nullable String findAtPath(String text, List<?> path) {
    if (path.isEmpty() && !JsonSource.isArray(text) && !JsonSource.isObject(text)) {
      return text.stripTrailing(); // PostgreSQL keeps the whitespace before a top-level scalar.
    }
    String current = text.strip();
    for (Object element : path) {
      if (current == null || !(element instanceof String step)) {
        return null;
      }
      Integer index = JsonSource.isArray(current) ? JsonDocuments.tryParseIndex(step) : null;
      current = index == null ? findMember(current, step) : JsonSource.findElement(current, index);
    }
    return current;
  }

  private Stream<String> streamElements(Arguments arguments) {
    if (!JsonSource.isArray(arguments.getText(0))) {
      throw TypeErrors.createInvalidParameter(
          "the %s value is not an array".formatted(type.getSqlName()));
    }
    return JsonSource.streamParts(arguments.getText(0)).map(JsonSource.Part::text);
  }

  private Stream<JsonSource.Part> streamMembers(Arguments arguments) {
    if (!JsonSource.isObject(arguments.getText(0))) {
      throw TypeErrors.createInvalidParameter(
          "the %s value is not an object".formatted(type.getSqlName()));
    }
    return JsonSource.streamParts(arguments.getText(0));
  }

  private static SqlType createMemberType(SqlType valueType) {
    return SqlType.ofRow(
        List.of(new SqlType.Field("key", SqlType.TEXT), new SqlType.Field("value", valueType)));
  }
}
