/**
 * Runs the work of a schema change (backfill, validation, copy) on the nodes that lead the
 * partitions. Workers keep no state between tasks, and every task can be repeated. They read and
 * write small pages through ordinary fenced requests, so foreground requests run in between and
 * moves and elections are only delays.
 */
package io.kindb.control.scan;
