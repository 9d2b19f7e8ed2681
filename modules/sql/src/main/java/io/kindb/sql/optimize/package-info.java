/**
 * Chooses the access paths, join orders and operators of a logical plan, by their estimated cost.
 */
package io.kindb.sql.optimize;
