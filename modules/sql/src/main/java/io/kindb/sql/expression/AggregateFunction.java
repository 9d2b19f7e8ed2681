package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.time.ZoneId;
import java.util.List;
import java.util.function.BiFunction;

/**
 * An aggregate. {@code factory} creates an accumulator for the given argument types and the
 * session's time zone.
 */
public record AggregateFunction(
    Signature signature, BiFunction<List<SqlType>, ZoneId, Accumulator> factory) {}
