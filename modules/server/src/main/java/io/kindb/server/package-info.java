/**
 * Assembles a node. {@link io.kindb.server.Node} wires the database onto any runtime, real or
 * simulated; the subpackage {@code process} surrounds it with a real process.
 */
package io.kindb.server;
