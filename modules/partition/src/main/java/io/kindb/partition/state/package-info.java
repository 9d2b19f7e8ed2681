/** What every replica of a partition holds, and the log entries that change it. */
package io.kindb.partition.state;
