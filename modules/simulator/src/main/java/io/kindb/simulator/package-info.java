/** Runs whole clusters of production code, with faults, deterministically from a seed. */
package io.kindb.simulator;
