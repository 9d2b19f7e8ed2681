/**
 * The immutable, versioned catalog, its compiled constraint graph ({@link
 * io.kindb.catalog.Schema}), and the encoding of rows and index entries that a catalog version
 * defines.
 */
package io.kindb.catalog;
