/**
 * Reads RocksDB's table files directly, for reads by key and short scans. RocksDB writes and
 * compacts the files, and answers every read that this package declines. It cannot tell whether the
 * page cache holds a block, so each of its own reads would need a worker thread. See
 * journal/design/direct-table-reads.md.
 */
package io.kindb.storage.table;
