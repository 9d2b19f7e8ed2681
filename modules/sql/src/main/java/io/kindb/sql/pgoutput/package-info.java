/**
 * The messages of PostgreSQL's logical replication protocol, which an import reads and a slot
 * writes.
 */
package io.kindb.sql.pgoutput;
