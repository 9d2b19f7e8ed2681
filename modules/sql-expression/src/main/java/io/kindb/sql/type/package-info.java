/**
 * The SQL types: their identity, text and binary formats, order and modifiers, as in PostgreSQL 15
 * with the C collation, UTF-8 and the ISO date style. Everything here is stateless and thread-safe.
 */
package io.kindb.sql.type;
