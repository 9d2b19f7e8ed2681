/**
 * Counts the descendants of a delete before its vote, and grants the permits for large cascades.
 */
package io.kindb.partition.leader.admission;
