/**
 * Resolves the names and types of a parsed statement, and produces its logical plan.
 *
 * <p>All FROM items of a query block share one row layout, in which each has a range of columns. So
 * an expression is bound once, and stays valid wherever join ordering puts it.
 */
package io.kindb.sql.bind;
