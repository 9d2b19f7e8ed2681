package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb recover}. It works without a metadata leader. */
@Command(
    name = "recover",
    description = {
      "Let the partitions that wait for a lost node recover without it.",
      "If the disk of another node was rolled back, this can lose acknowledged writes."
    })
final class RecoverCommand extends HostCommand {
  @Option(
      names = "--lost-node",
      paramLabel = "ID",
      required = true,
      split = ",",
      description = "A node for which 'kindb status' says that a recovery waits.")
  List<Integer> lostNodeIds = List.of();

  @Override
  protected void execute() throws InterruptedException {
    lostNodeIds.forEach(nodeId -> checkRange("--lost-node", nodeId, 1, Integer.MAX_VALUE));
    try (AdminClient client = openAdminClient()) {
      List<Integer> awaitedNodeIds = client.fetchStatus().listAwaitedNodeIds();
      for (int nodeId : lostNodeIds) {
        if (!awaitedNodeIds.contains(nodeId)) {
          throw new CommandException(
              "no partition with a majority waits for node %d; see 'kindb status'", nodeId);
        }
      }
      do {
        client.send(new AdminRequest.Recover(lostNodeIds, /* isForwarded= */ false));
      } while (!Collections.disjoint(client.fetchStatus().listAwaitedNodeIds(), lostNodeIds));
    }
    lostNodeIds.forEach(nodeId -> printLine("No recovery waits for node %d any more.", nodeId));
  }
}
