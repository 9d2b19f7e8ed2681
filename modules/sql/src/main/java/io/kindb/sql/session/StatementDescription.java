package io.kindb.sql.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes a prepared statement. {@code columns} is null if the statement returns no rows. */
public record StatementDescription(
    List<Integer> parameterTypeOids, @Nullable List<ResultColumn> columns) {}
