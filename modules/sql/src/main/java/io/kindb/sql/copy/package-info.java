/**
 * PostgreSQL's text and CSV formats for COPY. This package converts between bytes and fields of
 * text; it knows neither tables nor types.
 */
package io.kindb.sql.copy;
