/**
 * A runtime whose nodes, network, disks and time are simulated on one thread. Every choice derives
 * from the seed of a {@link io.kindb.simulator.runtime.Simulation}, so a run can be replayed.
 */
package io.kindb.simulator.runtime;
