/** Estimates of table sizes and value distributions. No result depends on them. */
package io.kindb.sql.statistics;
