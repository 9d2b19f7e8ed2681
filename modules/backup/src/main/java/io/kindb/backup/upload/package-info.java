/** Writes a backup: the coordinator on the metadata leader, and its tasks on every node. */
package io.kindb.backup.upload;
