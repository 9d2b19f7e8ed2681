/** Finds deletes in the archived change log, once the partitions no longer retain them. */
package io.kindb.backup.undo;
