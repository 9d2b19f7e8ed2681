package io.kindb.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns or expressions of an index, or of the target of ON CONFLICT.
 *
 * @param predicate the WHERE clause
 */
public record IndexKey(List<Expression> parts, @Nullable Expression predicate) {}
