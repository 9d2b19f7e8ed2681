/** The project tracker's tables in each layout, and the mapping between model rows and SQL. */
package io.kindb.bench.schema;
