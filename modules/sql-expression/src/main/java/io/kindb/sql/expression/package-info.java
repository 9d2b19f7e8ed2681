/**
 * Scalar expressions. {@code ExpressionBinder} resolves the names, types and overloads of a parsed
 * expression by PostgreSQL's rules, and yields an immutable {@link
 * io.kindb.sql.expression.BoundExpression} that planners inspect and executors evaluate.
 *
 * <p>Evaluation is synchronous. Whatever needs I/O, such as a subquery or {@code nextval}, is
 * computed beforehand and read from a column or a slot. A bound expression holds no session state,
 * so sessions can share it.
 */
package io.kindb.sql.expression;
