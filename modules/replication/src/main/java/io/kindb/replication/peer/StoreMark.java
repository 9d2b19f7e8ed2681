package io.kindb.replication.peer;

/** A point in a store's history: a boot, and a WAL position that was durable during it. */
record StoreMark(long bootId, long walPosition) {
  static final StoreMark NONE = new StoreMark(0, 0);
}
