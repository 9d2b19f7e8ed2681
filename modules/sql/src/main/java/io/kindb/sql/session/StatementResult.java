package io.kindb.sql.session;

import io.kindb.sql.copy.CopyFormat;
import io.kindb.sql.execution.RowSource;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a statement sends to its client.
 *
 * @param columns null if the statement returns no rows
 * @param copyFormat non-null if the rows are sent as COPY data
 * @param tagFormatter returns the command tag for the number of rows that were sent
 */
record StatementResult(
    @Nullable List<ResultColumn> columns,
    @Nullable CopyFormat copyFormat,
    RowSource rows,
    LongFunction<String> tagFormatter) {
  static StatementResult ofTag(String commandTag) {
    return new StatementResult(null, null, RowSource.EMPTY, _ -> commandTag);
  }
}
