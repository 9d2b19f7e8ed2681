/**
 * Chooses the access paths, join orders and operators of a logical plan. There are no table
 * statistics: the choices are ranked by fixed estimates, under which a longer key prefix is better
 * and reading every partition is worst.
 */
package io.kindb.sql.optimize;
