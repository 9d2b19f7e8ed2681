/**
 * Logical backups, as an ordinary SQL client. {@link io.kindb.cli.backup.Dump} writes a script from
 * one snapshot, and {@link io.kindb.cli.backup.Restore} runs it in transactions of bounded size.
 */
package io.kindb.cli.backup;
