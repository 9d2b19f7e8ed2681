package io.kindb.sql.expression;

/**
 * An expression that another package defines, such as a subquery. The binder never evaluates it,
 * and passes on whatever its evaluation throws.
 */
public non-sealed interface BoundExtension extends BoundExpression {}
