package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.ANY_ARRAY;
import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.RECORD;
import static io.kindb.sql.type.SqlType.SMALLINT;

import io.kindb.catalog.SqlException;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code information_schema._pg_expandarray}, through which JDBC drivers read the columns of keys.
 * It returns a record {@code (x,n)} for each column number {@code x} at position {@code n}. No
 * other function returns a record.
 */
final class ExpandedArrays {
  private ExpandedArrays() {}

  static void register(FunctionRegistry registry) {
    registry.addSetFunction(
        Signature.of("information_schema._pg_expandarray", RECORD, ANY_ARRAY),
        ExpandedArrays::expandArray);
    registry.addImmutable(
        Signature.ofField("x", SMALLINT), arguments -> parseField(arguments.getText(0), 0));
    registry.addImmutable(
        Signature.ofField("n", INTEGER), arguments -> parseField(arguments.getText(0), 1));
  }

  private static Iterator<String> expandArray(Arguments arguments) {
    if (arguments.getType(0).getElementType() != SMALLINT) {
      throw SqlException.createUnsupported(
          "_pg_expandarray of " + arguments.getType(0).getSqlName());
    }
    List<?> elements = arguments.getArray(0);
    return IntStream.range(0, elements.size())
        .mapToObj(
            index -> "(%s,%d)".formatted(Objects.toString(elements.get(index), ""), index + 1))
        .iterator();
  }

  private static @Nullable Long parseField(String record, int fieldIndex) {
    String field = record.substring(1, record.length() - 1).split(",")[fieldIndex];
    return field.isEmpty() ? null : Long.valueOf(field);
  }
}
