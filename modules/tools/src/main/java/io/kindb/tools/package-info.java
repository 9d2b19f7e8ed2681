/** The commands that a node does not need: the demo, the simulator and the benchmarks. */
package io.kindb.tools;
