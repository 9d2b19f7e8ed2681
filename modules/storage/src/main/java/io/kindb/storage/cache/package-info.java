/** One event loop's cache of values and short scans, in front of any storage session. */
package io.kindb.storage.cache;
