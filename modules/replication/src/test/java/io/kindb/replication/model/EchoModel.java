package io.kindb.replication.model;

import static io.kindb.replication.model.ModelState.NO_NODE;

import io.kindb.replication.model.ModelState.Node;
import io.kindb.replication.model.ModelState.ReadPhase;
import io.kindb.replication.model.ModelState.Role;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Explores every interleaving of one read that echoes confirm with a group's elections and faults.
 * The rule is in docs/internals/reads.md.
 *
 * <p>A message and its handling are one step, which may happen at any time or never. An echo is
 * taken as soon as its frame arrives, and the gateway may use it at any later time.
 * Acknowledgements and heartbeats raise no clock unless the rule needs that, since a higher clock
 * only helps.
 */
final class EchoModel {
  /** The ceiling's lead. A clock jumps by up to twice as much. */
  private static final int LEAD = 1;

  private static final int MAX_JUMPED_CLOCK = 2 * LEAD;

  /** {@code configurations} are the successive sets of voters. Node 0 leads term 1. */
  enum Scenario {
    TWO_ELECTIONS(3, 2, List.of(0b111)),
    FIVE_VOTERS(5, 1, List.of(0b11111)),
    MOVE(4, 1, List.of(0b0111, 0b1111, 0b1101)),
    ROLLBACK(3, 1, List.of(0b111)),
    TRANSFER(3, 2, List.of(0b111));

    final int nodeCount;
    final int electionCount;

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<Integer> configurations;

    Scenario(int nodeCount, int electionCount, List<Integer> configurations) {
      this.nodeCount = nodeCount;
      this.electionCount = electionCount;
      this.configurations = configurations;
    }
  }

  /** The parts of the rule, each of which can be omitted. */
  enum Safeguard {
    ECHO_FOLLOWS_REQUEST,
    ECHO_HAS_CURRENT_VERSION,
    ECHO_HAS_LEADER_TERM,
    ECHO_HAS_NAMED_BOOT,
    ECHO_COVERS_TIMESTAMP,
    LEADER_NAMES_VOTERS,
    LEADER_NAMES_COUNT,
    TERM_PUBLISHED_BEFORE_VOTE,
    SUSPECT_FOLLOWS_NO_TERM,
    SUCCESSOR_PASSES_CEILING,
    TRANSFER_AWAITS_PREDECESSOR
  }

  enum Verdict {
    CORRECT,
    /** An accepted read may miss a write that was acknowledged before its request. */
    STALE_READ,
    /** A later leader may vote below the timestamp of an accepted read. */
    VOTE_BELOW_READ
  }

  record Result(Verdict verdict, int stateCount, int acceptingStateCount) {}

  private final Scenario scenario;
  private final Set<Safeguard> safeguards;
  private final Set<LongArrayList> visitedKeys = new HashSet<>();
  private final ArrayDeque<ModelState> unexpandedStates = new ArrayDeque<>();

  EchoModel(Scenario scenario, Set<Safeguard> safeguards) {
    this.scenario = scenario;
    this.safeguards = safeguards;
  }

  /** Stops at the first violation. */
  Result exploreStates() {
    addStep(createInitialState(), _ -> {});
    int acceptingStateCount = 0;
    while (!unexpandedStates.isEmpty()) {
      ModelState state = unexpandedStates.removeLast();
      if (state.phase == ReadPhase.ACCEPTED) {
        acceptingStateCount++;
        if (judgeRead(state) != Verdict.CORRECT) {
          return new Result(judgeRead(state), visitedKeys.size(), acceptingStateCount);
        }
      }
      addGatewaySteps(state);
      for (int index = 0; index < scenario.nodeCount; index++) {
        addElectionSteps(state, index);
        addLeaderSteps(state, index);
        addFaultSteps(state, index);
      }
    }
    return new Result(Verdict.CORRECT, visitedKeys.size(), acceptingStateCount);
  }

  private static Verdict judgeRead(ModelState state) {
    if (state.servedTermAtRequest > state.readTerm) {
      return Verdict.STALE_READ;
    }
    return IntStream.rangeClosed(state.readTerm + 1, state.maxTerm)
            .anyMatch(term -> state.startClocks[term] < state.readTimestamp)
        ? Verdict.VOTE_BELOW_READ
        : Verdict.CORRECT;
  }

  private ModelState createInitialState() {
    var nodes = new Node[scenario.nodeCount];
    for (int index = 0; index < nodes.length; index++) {
      nodes[index] = new Node();
      if (index > 0 && containsNode(scenario.configurations.getFirst(), index)) {
        nodes[index].role = Role.FOLLOWER;
        nodes[index].publishedTerm = 1;
      }
    }
    nodes[0].role = Role.LEADER;
    nodes[0].hasCommitted = true;
    nodes[0].hasPassedEarlierReads = true;
    nodes[0].supporters = scenario.configurations.getFirst();
    return new ModelState(nodes);
  }

  private void addGatewaySteps(ModelState state) {
    if (state.phase == ReadPhase.UNSENT) {
      addStep(
          state,
          next -> {
            next.phase = ReadPhase.SENT;
            next.servedTermAtRequest = next.servedTerm;
          });
    }
    if (state.phase == ReadPhase.ANSWERED && isConfirmed(state)) {
      addStep(state, EchoModel::acceptRead);
    }
    for (int index = 0; index < scenario.nodeCount && state.phase != ReadPhase.ACCEPTED; index++) {
      int nodeIndex = index;
      // An echo before the request can matter only if a safeguard is omitted.
      if (state.phase != ReadPhase.UNSENT
          || !hasSafeguard(Safeguard.ECHO_FOLLOWS_REQUEST)
          || !hasSafeguard(Safeguard.ECHO_HAS_CURRENT_VERSION)) {
        addStep(state, next -> takeEcho(next, nodeIndex, /* hasChanges= */ true));
      }
      if (!hasSafeguard(Safeguard.ECHO_HAS_CURRENT_VERSION)) {
        addStep(state, next -> takeEcho(next, nodeIndex, /* hasChanges= */ false));
      }
      if (state.phase == ReadPhase.SENT && state.nodes[index].isServing()) {
        addStep(state, next -> answerRead(next, nodeIndex));
      }
    }
  }

  private static void takeEcho(ModelState state, int index, boolean hasChanges) {
    Node node = state.nodes[index];
    node.clock = Math.max(node.clock, state.gatewayClock);
    node.echoedTerm = hasChanges ? node.publishedTerm : node.echoedTerm;
    // An echo without a term confirms nothing, so its other values would only add states.
    node.echoedBootNumber = node.echoedTerm == 0 ? 0 : node.bootNumber;
    node.echoedClock = node.echoedTerm == 0 ? 0 : state.gatewayClock;
    node.isEchoAfterRequest = node.echoedTerm != 0 && state.phase != ReadPhase.UNSENT;
  }

  private void answerRead(ModelState state, int index) {
    Node leader = state.nodes[index];
    leader.clock = Math.max(leader.clock, state.gatewayClock);
    state.gatewayClock = leader.clock;
    state.phase = ReadPhase.ANSWERED;
    state.readTerm = leader.term;
    state.readTimestamp = leader.clock;
    int voters =
        hasSafeguard(Safeguard.LEADER_NAMES_VOTERS)
            ? getVoters(leader)
            : scenario.configurations.getFirst();
    state.namedFollowers = voters & ~(1 << index);
    state.namedRestartedPeers = leader.restartedPeers;
    state.requiredCount =
        hasSafeguard(Safeguard.LEADER_NAMES_COUNT) ? Integer.bitCount(voters) / 2 : 1;
  }

  private boolean isConfirmed(ModelState state) {
    int count = 0;
    for (int index = 0; index < scenario.nodeCount; index++) {
      Node node = state.nodes[index];
      if (containsNode(state.namedFollowers, index)
          && node.echoedTerm != 0
          && checkCondition(Safeguard.ECHO_FOLLOWS_REQUEST, node.isEchoAfterRequest)
          && checkCondition(Safeguard.ECHO_HAS_LEADER_TERM, node.echoedTerm == state.readTerm)
          && checkCondition(
              Safeguard.ECHO_HAS_NAMED_BOOT,
              node.echoedBootNumber == (state.namedRestartedPeers >> index & 1))
          && checkCondition(
              Safeguard.ECHO_COVERS_TIMESTAMP, node.echoedClock + LEAD >= state.readTimestamp)) {
        count++;
      }
    }
    return count >= state.requiredCount;
  }

  /** Forgets what no later step uses. */
  private static void acceptRead(ModelState state) {
    state.phase = ReadPhase.ACCEPTED;
    state.namedFollowers = 0;
    state.namedRestartedPeers = 0;
    for (Node node : state.nodes) {
      node.echoedTerm = 0;
      node.echoedBootNumber = 0;
      node.echoedClock = 0;
      node.isEchoAfterRequest = false;
    }
  }

  private void addElectionSteps(ModelState state, int index) {
    Node node = state.nodes[index];
    if (state.maxTerm <= scenario.electionCount
        && node.role != Role.LEADER
        && !node.isSuspect
        && containsNode(getVoters(node), index)
        // The four followers of five voters are interchangeable.
        && (scenario != Scenario.FIVE_VOTERS || index == 1)) {
      addStep(state, next -> startCampaign(next, index, NO_NODE));
      if (state.transferTarget == index && node.term == 1) {
        addStep(state, next -> startCampaign(next, index, 0));
      }
    }
    if (node.role != Role.CANDIDATE) {
      return;
    }
    for (int voter = 0; voter < scenario.nodeCount; voter++) {
      int voterIndex = voter;
      if (mayVote(state.nodes[voter], node)) {
        addStep(state, next -> grantVote(next, voterIndex, index));
      }
    }
    if (hasMajority(node, node.supporters)) {
      addStep(state, next -> becomeLeader(next.nodes[index], index));
    }
  }

  private void startCampaign(ModelState state, int index, int predecessor) {
    Node node = state.nodes[index];
    leaveTerm(node, Role.CANDIDATE, ++state.maxTerm);
    node.supporters = 1 << index;
    node.predecessor = predecessor;
  }

  private static boolean mayVote(Node voter, Node candidate) {
    return voter.term < candidate.term
        && !voter.isSuspect
        && (voter.getLastTerm() == candidate.getLastTerm()
            ? voter.getLogLength() <= candidate.getLogLength()
            : voter.getLastTerm() < candidate.getLastTerm());
  }

  private void grantVote(ModelState state, int voterIndex, int candidateIndex) {
    Node voter = state.nodes[voterIndex];
    Node candidate = state.nodes[candidateIndex];
    leaveTerm(voter, Role.IDLE, candidate.term);
    candidate.supporters |= 1 << voterIndex;
    candidate.clock = Math.max(candidate.clock, voter.clock);
  }

  private void leaveTerm(Node node, Role role, int term) {
    node.changeRole(role, term);
    node.publishedTerm =
        hasSafeguard(Safeguard.TERM_PUBLISHED_BEFORE_VOTE) ? 0 : node.publishedTerm;
  }

  private void becomeLeader(Node node, int index) {
    node.role = Role.LEADER;
    node.appendEntry(node.getConfigurationNumber());
    node.supporters = 1 << index;
    node.ceiling = node.clock + (hasSafeguard(Safeguard.SUCCESSOR_PASSES_CEILING) ? LEAD : 0);
    node.hasPassedEarlierReads =
        node.predecessor != NO_NODE && !hasSafeguard(Safeguard.TRANSFER_AWAITS_PREDECESSOR);
  }

  private void addLeaderSteps(ModelState state, int index) {
    Node leader = state.nodes[index];
    if (leader.role != Role.LEADER) {
      return;
    }
    for (int follower = 0; follower < scenario.nodeCount; follower++) {
      int followerIndex = follower;
      if (containsNode(getVoters(leader), follower)
          && state.nodes[follower].term <= leader.term
          && !containsNode(leader.supporters, follower)) {
        addStep(state, next -> replicateLog(next, index, followerIndex));
      }
    }
    if (!leader.hasPassedEarlierReads) {
      addStep(state, next -> passCeiling(next.nodes[index]));
    }
    int nextNumber = leader.getConfigurationNumber() + 1;
    if (leader.isServing()
        && hasMajority(leader, leader.supporters)
        && nextNumber < scenario.configurations.size()
        && containsNode(scenario.configurations.get(nextNumber), index)) {
      addStep(
          state,
          next -> {
            next.nodes[index].appendEntry(nextNumber);
            next.nodes[index].supporters = 1 << index;
          });
    }
  }

  private void replicateLog(ModelState state, int leaderIndex, int followerIndex) {
    Node leader = state.nodes[leaderIndex];
    Node follower = state.nodes[followerIndex];
    follower.changeRole(Role.FOLLOWER, leader.term);
    follower.log = leader.log;
    follower.clock = Math.max(follower.clock, leader.clock);
    leader.restartedPeers |= follower.bootNumber << followerIndex;
    follower.publishedTerm =
        follower.isSuspect && hasSafeguard(Safeguard.SUSPECT_FOLLOWS_NO_TERM) ? 0 : leader.term;
    if (!follower.isSuspect) {
      leader.supporters |= 1 << followerIndex;
      leader.hasCommitted |= hasMajority(leader, leader.supporters);
      if (leader.predecessor == followerIndex) {
        leader.clock = follower.clock;
        leader.hasPassedEarlierReads = true;
      }
    }
  }

  private static void passCeiling(Node leader) {
    leader.clock = Math.max(leader.clock, leader.ceiling);
    leader.ceiling = 0;
    leader.hasPassedEarlierReads = true;
  }

  private void addFaultSteps(ModelState state, int index) {
    Node node = state.nodes[index];
    if (index == 0 && node.clock < MAX_JUMPED_CLOCK) {
      addStep(state, next -> next.nodes[0].clock++);
    }
    if (scenario == Scenario.TRANSFER && index == 0 && node.role == Role.LEADER && node.term == 1) {
      addStep(state, EchoModel::toggleTransfer);
    }
    if (scenario == Scenario.ROLLBACK && index == 1 && node.bootNumber == 0) {
      addStep(state, EchoModel::rollBackNode);
    }
    if (scenario == Scenario.ROLLBACK && index == 0 && state.gatewayClock < MAX_JUMPED_CLOCK) {
      addStep(state, next -> next.gatewayClock++);
    }
    if (node.isSuspect && node.role == Role.FOLLOWER && canCommitRejoin(state, node.term)) {
      addStep(state, next -> commitRejoin(next, next.nodes[index]));
    }
  }

  /** A transfer that times out resumes the service, while its message may still arrive. */
  private static void toggleTransfer(ModelState state) {
    Node leader = state.nodes[0];
    leader.isTransferring = !leader.isTransferring;
    if (leader.isTransferring) {
      state.transferTarget = 1;
      state.nodes[1].clock = Math.max(state.nodes[1].clock, leader.clock);
    }
  }

  /** The old disk has the initial term, log and clock. */
  private static void rollBackNode(ModelState state) {
    Node node = state.nodes[1];
    node.changeRole(Role.IDLE, 1);
    node.log = new Node().log;
    node.clock = 0;
    node.publishedTerm = 0;
    node.bootNumber = 1;
    node.isSuspect = true;
    for (Node other : state.nodes) {
      other.supporters &= other.role == Role.LEADER ? ~(1 << 1) : -1;
    }
  }

  /** The entry needs both other nodes. */
  private static boolean canCommitRejoin(ModelState state, int term) {
    Node first = state.nodes[0];
    Node last = state.nodes[2];
    return first.term == term
        && last.term == term
        && (first.role == Role.LEADER || last.role == Role.LEADER);
  }

  private static void commitRejoin(ModelState state, Node suspect) {
    Node leader = state.nodes[state.nodes[0].role == Role.LEADER ? 0 : 2];
    for (Node node : state.nodes) {
      node.clock = Math.max(node.clock, leader.clock);
    }
    suspect.isSuspect = false;
    suspect.publishedTerm = suspect.term;
  }

  private void addStep(ModelState state, Consumer<ModelState> step) {
    ModelState next = state.copy();
    step.accept(next);
    for (Node node : next.nodes) {
      if (node.isServing() && next.startClocks[node.term] == ModelState.NO_CLOCK) {
        next.startClocks[node.term] = node.clock;
        next.servedTerm = Math.max(next.servedTerm, node.term);
      }
    }
    if (visitedKeys.add(next.createKey())) {
      unexpandedStates.add(next);
    }
  }

  private int getVoters(Node node) {
    return scenario.configurations.get(node.getConfigurationNumber());
  }

  private boolean hasMajority(Node node, int supporters) {
    return 2 * Integer.bitCount(supporters & getVoters(node)) > Integer.bitCount(getVoters(node));
  }

  private static boolean containsNode(int nodeMask, int index) {
    return (nodeMask >> index & 1) != 0;
  }

  private boolean hasSafeguard(Safeguard safeguard) {
    return safeguards.contains(safeguard);
  }

  private boolean checkCondition(Safeguard safeguard, boolean condition) {
    return condition || !hasSafeguard(safeguard);
  }
}
