/** Reads and writes the rows of internal tables, without SQL. */
package io.kindb.kvclient.system;
