/** Whole clusters of production nodes, and SQL clients, on the simulated runtime. */
package io.kindb.simulator.cluster;
