/** The entry points, which start autocommit statements and transaction blocks. */
package io.kindb.transaction.database;
