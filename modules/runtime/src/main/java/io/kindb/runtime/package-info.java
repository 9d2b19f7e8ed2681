/**
 * The only access that the database has to time, randomness, threads, the network and the disk.
 * Everything above this package runs on event loops, so the simulator can run it on one thread.
 */
package io.kindb.runtime;
