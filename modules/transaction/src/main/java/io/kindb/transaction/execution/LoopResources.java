package io.kindb.transaction.execution;

import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.StatementQueue;
import io.kindb.transaction.constraint.ChainMonitor;
import java.time.ZoneOffset;

/** What the transactions of one event loop share. */
public record LoopResources(
    Gateway gateway,
    NodeResources node,
    ChainMonitor chains,
    StatementQueue statementQueue,
    OpenBlocks openBlocks,
    TreeDeletePolicy treeDeletes) {

  public LoopResources(Gateway gateway, NodeResources node) {
    this(
        gateway,
        node,
        new ChainMonitor(gateway, node.createErrors(ZoneOffset.UTC)),
        new StatementQueue(gateway.loop(), gateway.router()),
        new OpenBlocks(gateway.loop()),
        new TreeDeletePolicy());
  }
}
