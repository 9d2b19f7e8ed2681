package io.kindb.catalog;

/**
 * What logical replication knows of a table. It survives a TRUNCATE and a rewrite, which give the
 * table a new id.
 *
 * @param id the table's id when it first got these properties
 * @param truncationVersion the catalog version under which the table was last truncated while it
 *     was published, or 0
 */
public record StreamProperties(int id, boolean hasFullIdentity, long truncationVersion) {}
