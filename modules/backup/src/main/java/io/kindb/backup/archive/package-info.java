/** The objects of a backup: their names and formats. */
package io.kindb.backup.archive;
