package io.kindb.sql.expression;

import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeErrors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The functions and aggregates that build a value of {@code type}, {@code json} or {@code jsonb}.
 */
record JsonConstructors(SqlType type) {
  static void register(FunctionRegistry registry) {
    var json = new JsonConstructors(SqlType.JSON);
    json.registerFunctions(registry);
    new JsonConstructors(SqlType.JSONB).registerFunctions(registry);
    registry.addStable(
        Signature.of("row_to_json", SqlType.JSON, SqlType.RECORD), json::convertValue);
    registry.addStable(
        Signature.of("array_to_json", SqlType.JSON, SqlType.ANY_ARRAY), json::convertValue);
  }

  private void registerFunctions(FunctionRegistry registry) {
    String name = type.getInternalName();
    registry.addStable(Signature.of("to_" + name, type, SqlType.ANY_ELEMENT), this::convertValue);
    registry.addNullAccepting(Signature.of(name + "_build_array", type), this::buildArray);
    registry.addNullAccepting(
        Signature.ofVariadic(name + "_build_array", type, SqlType.ANY), this::buildArray);
    registry.addNullAccepting(Signature.of(name + "_build_object", type), this::buildObject);
    registry.addNullAccepting(
        Signature.ofVariadic(name + "_build_object", type, SqlType.ANY), this::buildObject);
    registry.addFormattingAggregate(
        Signature.of(name + "_agg", type, SqlType.ANY_ELEMENT),
        (types, style) -> new ArrayAggregate(type, types.getFirst(), style));
    registry.addFormattingAggregate(
        Signature.of(name + "_object_agg", type, SqlType.ANY, SqlType.ANY),
        (types, style) -> new ObjectAggregate(type, types, style));
  }

  private String convertValue(Arguments arguments) {
    return new JsonWriter(arguments.getOutputStyle())
        .appendValue(arguments.getType(0), arguments.getValue(0))
        .buildValue(type, "");
  }

  private String buildArray(Arguments arguments) {
    JsonWriter writer = new JsonWriter(arguments.getOutputStyle()).appendText("[");
    for (int index = 0; index < arguments.getCount(); index++) {
      writer
          .appendText(index == 0 ? "" : ", ")
          .appendValue(arguments.getType(index), arguments.findValue(index));
    }
    return writer.buildValue(type, "]");
  }

  private String buildObject(Arguments arguments) {
    if (arguments.getCount() % 2 != 0) {
      throw TypeErrors.createInvalidParameter("argument list must have even number of elements");
    }
    JsonWriter writer = new JsonWriter(arguments.getOutputStyle()).appendText("{");
    for (int index = 0; index < arguments.getCount(); index += 2) {
      if (arguments.findValue(index) == null) {
        throw TypeErrors.createInvalidParameter(
            "argument " + (index + 1) + ": key must not be null");
      }
      writer
          .appendText(index == 0 ? "" : ", ")
          .appendKey(arguments.getType(index), arguments.getValue(index))
          .appendText(" : ")
          .appendValue(arguments.getType(index + 1), arguments.findValue(index + 1));
    }
    return writer.buildValue(type, "}");
  }

  private static final class ArrayAggregate implements Accumulator {
    private final SqlType resultType;
    private final SqlType elementType;
    private final JsonWriter writer;
    private boolean empty = true;

    ArrayAggregate(SqlType resultType, SqlType elementType, OutputStyle style) {
      this.resultType = resultType;
      this.elementType = elementType;
      writer = new JsonWriter(style);
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      boolean startsLine = arguments[0] != null && (elementType.isArray() || elementType.isRow());
      writer
          .appendText(empty ? "[" : startsLine ? ", \n " : ", ")
          .appendValue(elementType, arguments[0]);
      empty = false;
    }

    @Override
    public long getTextLength() {
      return writer.getLength();
    }

    @Override
    public @Nullable Object getResult() {
      return empty ? null : writer.buildValue(resultType, "]");
    }
  }

  private static final class ObjectAggregate implements Accumulator {
    private final SqlType resultType;
    private final List<SqlType> argumentTypes;
    private final JsonWriter writer;
    private boolean empty = true;

    ObjectAggregate(SqlType resultType, List<SqlType> argumentTypes, OutputStyle style) {
      this.resultType = resultType;
      this.argumentTypes = argumentTypes;
      writer = new JsonWriter(style);
    }

    @Override
    public void add(@Nullable Object[] arguments) {
      if (arguments[0] == null) {
        throw TypeErrors.createInvalidParameter("field name must not be null");
      }
      writer
          .appendText(empty ? "{ " : ", ")
          .appendKey(argumentTypes.getFirst(), arguments[0])
          .appendText(" : ")
          .appendValue(argumentTypes.getLast(), arguments[1]);
      empty = false;
    }

    @Override
    public long getTextLength() {
      return writer.getLength();
    }

    @Override
    public @Nullable Object getResult() {
      return empty ? null : writer.buildValue(resultType, " }");
    }
  }
}
