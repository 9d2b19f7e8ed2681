package io.kindb.storage;

/**
 * The disk space of a store.
 *
 * @param dataBytes its size once the memtables are flushed and the obsolete files are deleted
 * @param fileBytes the size of its files now, including the output of running compactions
 */
public record StorageSize(long dataBytes, long fileBytes) {}
