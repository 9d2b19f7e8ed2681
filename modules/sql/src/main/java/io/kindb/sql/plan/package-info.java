/**
 * Turns a parsed statement into a tree of operators for one catalog version.
 *
 * <p>All FROM items of a query block share one row layout, in which each has a range of columns. So
 * an expression is bound once, and stays valid wherever join ordering puts it. There are no table
 * statistics: access paths and join orders are ranked by fixed estimates, under which a longer key
 * prefix is better and reading every partition is worst.
 */
package io.kindb.sql.plan;
