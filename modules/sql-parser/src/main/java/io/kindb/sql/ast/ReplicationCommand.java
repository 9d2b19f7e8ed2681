package io.kindb.sql.ast;

import java.util.Map;

/**
 * A command of the streaming replication protocol. An option without a value has the value "true".
 */
public sealed interface ReplicationCommand {
  record IdentifySystem() implements ReplicationCommand {}

  enum SnapshotAction {
    EXPORT,
    USE,
    NOTHING
  }

  record CreateSlot(String name, boolean isTemporary, String plugin, SnapshotAction snapshotAction)
      implements ReplicationCommand {}

  record DropSlot(String name, boolean waits) implements ReplicationCommand {}

  record StartReplication(String slotName, String startLsn, Map<String, String> options)
      implements ReplicationCommand {}
}
