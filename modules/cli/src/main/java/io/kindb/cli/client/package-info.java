/** Connections to a node, and the failure that a command reports to its user. */
package io.kindb.cli.client;
