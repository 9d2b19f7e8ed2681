/** The store of a real node: one RocksDB database without a write-ahead log. */
package io.kindb.storage.rocksdb;
