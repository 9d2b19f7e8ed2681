/**
 * One event loop's memory tier, and its reads that do not wait for the disk. See
 * docs/internals/storage.md.
 */
package io.kindb.storage.memory;
