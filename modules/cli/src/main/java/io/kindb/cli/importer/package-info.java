/**
 * Copies a live PostgreSQL database, and follows it. {@link io.kindb.cli.importer.ImportClient} is
 * the command's side, and {@link io.kindb.cli.importer.ImportService} runs in the nodes.
 */
package io.kindb.cli.importer;
