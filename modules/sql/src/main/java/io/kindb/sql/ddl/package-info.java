/**
 * Binds DDL statements: a pure function from a statement and the current catalog to the catalog
 * that should result, with PostgreSQL's names, errors and notices. The control module derives and
 * runs the intermediate versions.
 *
 * <p>Defaults and CHECK conditions are stored as SQL text that names columns and sequences. Every
 * rename rewrites that text in the same catalog version.
 */
package io.kindb.sql.ddl;
