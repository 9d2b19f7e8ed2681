/**
 * Records what concurrent JDBC clients send and receive, and checks the record against the
 * guarantees. It uses no knowledge of the server beyond its documentation.
 *
 * <p>{@code model} defines the requests and their sequential semantics, {@code client} executes
 * them and writes the history file, and {@code check} reads only that file.
 */
package io.kindb.bench.history;
