/**
 * Sequences. The counter is a row in one partition. Nodes reserve blocks of values from it with
 * ordinary transactions, so values are unique but are ordered only within one node.
 */
package io.kindb.txn.sequence;
