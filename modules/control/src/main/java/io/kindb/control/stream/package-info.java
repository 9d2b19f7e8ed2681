/**
 * Replication slots: the partitions' change logs as one sequence of transactions in commit order.
 */
package io.kindb.control.stream;
