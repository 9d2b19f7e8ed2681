/** Serves the readers of the change log: backups and streams of row changes. */
package io.kindb.partition.leader.log;
