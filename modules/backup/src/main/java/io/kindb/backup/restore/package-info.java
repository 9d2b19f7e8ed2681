/** Loads a backup into nodes that have no cluster yet, and forms one of them. */
package io.kindb.backup.restore;
