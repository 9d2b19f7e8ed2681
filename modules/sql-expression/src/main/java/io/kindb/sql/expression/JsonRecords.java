package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.JsonSource;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.sql.type.TypeErrors;
import java.time.ZoneId;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code json[b]_to_record[set]}, whose fields a column definition list declares. */
public record JsonRecords(String name, SqlType rowType) {
  private static final Pattern NAMES = Pattern.compile("jsonb?_to_record(set)?");

  public static boolean isFunctionName(String name) {
    return NAMES.matcher(name).matches();
  }

  public SqlType getArgumentType() {
    return name.startsWith("jsonb") ? SqlType.JSONB : SqlType.JSON;
  }

  public boolean returnsSet() {
    return name.endsWith("set");
  }

  public BoundCall bindRecord(BoundExpression document) {
    return new BoundCall(
        new ScalarFunction(
            Signature.of(name, rowType, getArgumentType()),
            Volatility.STABLE,
            /* isStrict= */ true,
            arguments -> convertObject(arguments.getText(0), arguments.getTimeZone())),
        List.of(document),
        rowType);
  }

  public BoundSetCall bindRecordSet(BoundExpression document) {
    return new BoundSetCall(
        new SetFunction(
            Signature.of(name, rowType, getArgumentType()),
            arguments -> {
              if (!JsonSource.isArray(arguments.getText(0))) {
                throw TypeErrors.createInvalidParameter("cannot call " + name + " on a non-array");
              }
              ZoneId zone = arguments.getTimeZone();
              return JsonSource.streamParts(arguments.getText(0))
                  .map(element -> convertObject(element.text(), zone))
                  .iterator();
            }),
        List.of(document),
        rowType);
  }

  private @Nullable Object[] convertObject(String text, ZoneId zone) {
    if (!JsonSource.isObject(text)) {
      throw TypeErrors.createInvalidParameter(
          "argument of %s must be %s"
              .formatted(name, returnsSet() ? "an array of objects" : "an object"));
    }
    List<SqlType.Field> fields = rowType.getFields();
    List<String> names = fields.stream().map(SqlType.Field::name).toList();
    // The last of two equal keys wins, and only it is converted.
    @Nullable String[] members = new String[fields.size()];
    JsonSource.streamParts(text)
        .filter(member -> names.contains(member.key()))
        .forEach(member -> members[names.indexOf(member.key())] = member.text());
    @Nullable Object[] row = new Object[fields.size()];
    for (int index = 0; index < row.length; index++) {
      String member = members[index];
      row[index] = member == null ? null : convertValue(member, fields.get(index).type(), zone);
    }
    return row;
  }

  private static @Nullable Object convertValue(String source, SqlType type, ZoneId zone) {
    String text = JsonSource.convertToText(source);
    if (text == null) {
      return null;
    }
    if (!type.isArray() || JsonSource.getKindName(source).equals("string")) {
      return TypeCodec.of(type)
          .parseText(type == SqlType.JSON || type == SqlType.JSONB ? source : text, zone);
    }
    if (!JsonSource.isArray(source)) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "expected JSON array");
    }
    if (JsonSource.streamParts(source)
        .limit(1)
        .anyMatch(first -> JsonSource.isArray(first.text()))) {
      throw SqlException.createUnsupported("an array with several dimensions");
    }
    return JsonSource.streamParts(source)
        .<@Nullable Object>map(element -> convertValue(element.text(), type.getElementType(), zone))
        .toList();
  }
}
