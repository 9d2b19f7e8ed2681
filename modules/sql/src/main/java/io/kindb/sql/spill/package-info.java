/**
 * Temporary files for the rows that exceed the memory of a statement. No other process reads them.
 */
package io.kindb.sql.spill;
