package io.kindb.sql.expression;

import java.util.Iterator;
import java.util.function.Function;

/** A strict function that returns a set of values, one for each result row. */
public record SetFunction(Signature signature, Function<Arguments, Iterator<?>> body) {}
