/** Writes to the tables of a locked database, without foreign-key checks and actions. */
package io.kindb.transaction.bulk;
