/** The process of a real node: configuration, data directory, listeners and shutdown. */
package io.kindb.server.process;
