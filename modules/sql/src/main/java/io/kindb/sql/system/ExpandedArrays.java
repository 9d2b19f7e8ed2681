package io.kindb.sql.system;

import io.kindb.catalog.SqlException;
import io.kindb.sql.expression.Arguments;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.type.SqlType;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code information_schema._pg_expandarray}, through which JDBC drivers read the columns of keys.
 * It returns a row {@code (x,n)} for each column number {@code x} at position {@code n}.
 */
final class ExpandedArrays {
  private static final SqlType RESULT_TYPE =
      SqlType.ofRow(
          List.of(
              new SqlType.Field("x", SqlType.SMALLINT), new SqlType.Field("n", SqlType.INTEGER)));

  private ExpandedArrays() {}

  static void register(FunctionRegistry registry) {
    registry.addSetFunction(
        Signature.of("information_schema._pg_expandarray", RESULT_TYPE, SqlType.ANY_ARRAY),
        ExpandedArrays::expandArray);
  }

  private static Iterator<?> expandArray(Arguments arguments) {
    if (arguments.getType(0).getElementType() != SqlType.SMALLINT) {
      throw SqlException.createUnsupported(
          "_pg_expandarray of " + arguments.getType(0).getSqlName());
    }
    List<?> elements = arguments.getArray(0);
    return IntStream.range(0, elements.size())
        .mapToObj(index -> new @Nullable Object[] {elements.get(index), index + 1L})
        .iterator();
  }
}
