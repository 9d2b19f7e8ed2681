package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;
import java.util.List;
/**
 * The columns or expressions of an index, or of the target of ON CONFLICT.
 *
 * @param predicate the WHERE clause
 */
public record IndexKey(List<Expression> parts, @Nullable Expression predicate) {}
