package io.kindb.integrity.transaction;

import io.kindb.integrity.constraint.ChainMonitor;
import io.kindb.txn.Gateway;
import io.kindb.txn.StatementQueue;

/** What the transactions of one event loop share. */
record LoopResources(
    Gateway gateway, NodeResources node, ChainMonitor chains, StatementQueue statementQueue) {

  LoopResources(Gateway gateway, NodeResources node) {
    this(
        gateway,
        node,
        new ChainMonitor(gateway, node.getErrors()),
        new StatementQueue(gateway.loop()));
  }
}
