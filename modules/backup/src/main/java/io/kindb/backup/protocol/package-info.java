/** The requests of operators, and the tasks that nodes give each other. */
package io.kindb.backup.protocol;
