package io.kindb.replication.raft;

/** Whether a store is known to have every vote and entry that its node has acknowledged (I4). */
public enum StoreTrust {
  PROVEN,
  /** Nothing shows a loss, but nothing excludes one, as after a reboot. */
  UNPROVEN,
  /** The store is a copy. Unlike an unproven one, its sole voters need the operator's override. */
  RESTORED
}
