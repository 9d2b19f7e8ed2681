package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.Function;

/** An aggregate. {@code factory} creates an accumulator for the given argument types. */
public record AggregateFunction(
    Signature signature, Function<List<SqlType>, Accumulator> factory) {}
