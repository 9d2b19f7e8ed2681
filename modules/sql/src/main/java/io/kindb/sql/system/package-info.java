/**
 * The read-only relations that describe the cluster ({@code kindb.*}) and the schema ({@code
 * pg_catalog} and {@code information_schema}), and the functions that clients call on them.
 *
 * <p>Rows are computed on each scan; those that describe the schema come from the statement's own
 * catalog version. Elements that a schema change has not yet made public are not shown.
 */
package io.kindb.sql.system;
