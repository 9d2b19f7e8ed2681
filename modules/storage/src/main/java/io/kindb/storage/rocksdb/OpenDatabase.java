package io.kindb.storage.rocksdb;

import org.rocksdb.Options;
import org.rocksdb.RocksDB;

/** An open RocksDB database, with the thread-safe objects that its sessions share. */
record OpenDatabase(
    RocksDB database,
    Options options,
    PrefixLimit prefixLimit,
    TableTracker tableTracker,
    MemtableWriter memtableWriter) {}
