package io.kindb.sql.ast;

/** One ORDER BY item. Without a NULLS clause, {@code nullsFirst} equals {@code descending}. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {}
