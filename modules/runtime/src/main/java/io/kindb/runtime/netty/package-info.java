/**
 * The runtime of a real process: Netty event loops, TCP connections between nodes, and the file
 * system. Client connections run on the same loops.
 */
package io.kindb.runtime.netty;
