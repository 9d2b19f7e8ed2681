/** Assembles the replication services of one node. */
package io.kindb.replication.node;
