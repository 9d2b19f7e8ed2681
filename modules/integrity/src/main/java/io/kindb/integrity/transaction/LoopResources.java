package io.kindb.integrity.transaction;

import io.kindb.integrity.constraint.ChainMonitor;
import io.kindb.txn.ContendedKeys;
import io.kindb.txn.Gateway;
import io.kindb.txn.StatementQueue;

/**
 * What the transactions of one event loop share.
 *
 * @param leasedPatchKeys the rows on which a recent block's patch was discarded or refused a lock.
 *     A patch of such a row needs a lease like any other update.
 */
record LoopResources(
    Gateway gateway,
    NodeResources node,
    ChainMonitor chains,
    ContendedKeys contendedKeys,
    ContendedKeys leasedPatchKeys,
    StatementQueue statementQueue) {
  LoopResources(Gateway gateway, NodeResources node) {
    this(
        gateway,
        node,
        new ChainMonitor(gateway, node.getErrors()),
        new ContendedKeys(gateway.loop()),
        new ContendedKeys(gateway.loop()),
        new StatementQueue(gateway.loop()));
  }
}
