/** Connections that fail over among hosts, and the classification and retry of SQL errors. */
package io.kindb.bench.jdbc;
