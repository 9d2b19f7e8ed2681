package io.kindb.sql.ast;

import org.jspecify.annotations.Nullable;

/** One item of a select list or RETURNING list. The expression may be a {@link Expression.Star}. */
public record SelectItem(Expression expression, @Nullable String alias) {}
