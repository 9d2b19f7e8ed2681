package io.kindb.sql.session;

import io.kindb.catalog.DataType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A simple-protocol statement whose literals are replaced by parameters, so that statements that
 * differ only in their literals share a plan.
 *
 * <p>The replacement is lexical and conservative. It leaves out every literal that may mean
 * something other than its value (a GROUP BY match, a position in ORDER BY), and every quoting form
 * but the plain one. A template that does not plan, such as one with a replaced type modifier, is
 * not used.
 *
 * @param typeCodes one character for each literal: {@link #INTEGER}, {@link #BIGINT}, {@link
 *     #NUMERIC} or {@link #STRING}
 * @param literals a {@link Long} for each integer, and the text of each other literal
 */
record StatementTemplate(String sql, String typeCodes, List<Object> literals) {
  static final char INTEGER = 'i';
  static final char BIGINT = 'l';
  static final char NUMERIC = 'n';
  static final char STRING = 's';

  private static final int MAX_SQL_LENGTH = 8192;

  /** Returns the template of {@code sql}, or null if it has none. */
  static @Nullable StatementTemplate extractTemplate(String sql) {
    return sql.length() > MAX_SQL_LENGTH ? null : new LiteralExtractor(sql).extractTemplate();
  }

  List<Integer> getParameterTypeOids() {
    var oids = new int[typeCodes.length()];
    Arrays.setAll(
        oids,
        index ->
            switch (typeCodes.charAt(index)) {
              case INTEGER -> DataType.INTEGER.getOid();
              case BIGINT -> DataType.BIGINT.getOid();
              case NUMERIC -> DataType.NUMERIC.getOid();
              default -> 0;
            });
    return IntList.of(oids);
  }
}
