package io.kindb.sql.expression;

import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.BiFunction;

/**
 * An aggregate. {@code factory} creates an accumulator for the given argument types and the
 * session's output style.
 */
public record AggregateFunction(
    Signature signature, BiFunction<List<SqlType>, OutputStyle, Accumulator> factory) {}
