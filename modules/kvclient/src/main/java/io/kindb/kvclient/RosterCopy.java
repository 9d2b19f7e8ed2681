package io.kindb.kvclient;

import io.kindb.partition.protocol.UnconfirmedReads;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.Echoes;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.NodeRuntime;
import io.kindb.runtime.Promise;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The partitions that another event loop leads, as its last {@link LoopScan.Answer} has listed
 * them. It confirms an answer in a time that does not grow with their number.
 *
 * <p>Invariant (I6): while no follower's terms have changed, each quorum is confirmed exactly when
 * its <i>representative</i> is, which has the same followers, of which the same follow its term.
 */
final class RosterCopy {
  private record Signature(
      int requiredCount, IntList nodeIds, LongList bootIds, BitSet followingIndexes) {}

  final long id;
  final BitSet partitionIds = new BitSet();

  private final List<ReadQuorum> quorums;
  private final int[] followerIds;
  private final int localNodeId;
  private final FollowedTerms localTerms;
  private final Echoes echoes;

  /** The result of {@link #readTermVersions} before the representatives were selected. */
  private long[] termVersions = {};

  private List<ReadQuorum> representatives;

  RosterCopy(long id, List<ReadQuorum> quorums, NodeRuntime runtime, Echoes echoes) {
    this.id = id;
    this.quorums = quorums;
    this.echoes = echoes;
    localNodeId = runtime.getNetwork().getLocalNodeId();
    localTerms = runtime.getFollowedTerms();
    representatives = quorums;
    quorums.forEach(quorum -> partitionIds.set(quorum.groupId()));
    followerIds =
        quorums.stream()
            .flatMapToInt(quorum -> Arrays.stream(quorum.nodeIds()))
            .distinct()
            .toArray();
  }

  /** Returns partitions whose followers are those that a confirmation needs. */
  IntList listRepresentativeIds() {
    return IntArrayList.toList(representatives.stream().mapToInt(ReadQuorum::groupId));
  }

  /**
   * Yields whether all partitions had their leaders at {@code clock}, in an answer to {@code
   * start}.
   */
  Promise<Boolean> confirmLeaders(
      ReadConfirmer confirmer, ReadConfirmer.CallStart start, long clock) {
    long[] versions = readTermVersions();
    if (!Arrays.equals(versions, termVersions)) {
      termVersions = versions;
      representatives = selectRepresentatives();
    }
    return confirmer
        .confirmReads(start, new UnconfirmedReads(clock, representatives))
        .then(
            isConfirmed ->
                !isConfirmed || Arrays.equals(versions, readTermVersions())
                    ? Promise.of(isConfirmed)
                    : confirmer.confirmReads(start, new UnconfirmedReads(clock, quorums)));
  }

  private long[] readTermVersions() {
    long[] versions = new long[1 + 2 * followerIds.length];
    versions[0] = localTerms.getVersion();
    for (int index = 0; index < followerIds.length; index++) {
      Echoes.Echo echo = echoes.getEcho(followerIds[index]);
      versions[2 * index + 1] = echo.bootId();
      versions[2 * index + 2] = echo.version();
    }
    return versions;
  }

  private List<ReadQuorum> selectRepresentatives() {
    var quorumsBySignature = new LinkedHashMap<Signature, ReadQuorum>();
    for (ReadQuorum quorum : quorums) {
      var followingIndexes = new BitSet();
      for (int index = 0; index < quorum.nodeIds().length; index++) {
        int nodeId = quorum.nodeIds()[index];
        long term =
            nodeId == localNodeId
                ? localTerms.getTerm(quorum.groupId())
                : echoes.getEcho(nodeId).getTerm(quorum.groupId());
        followingIndexes.set(index, term == quorum.term());
      }
      quorumsBySignature.putIfAbsent(
          new Signature(
              quorum.requiredCount(),
              IntList.of(quorum.nodeIds()),
              LongList.of(quorum.bootIds()),
              followingIndexes),
          quorum);
    }
    return List.copyOf(quorumsBySignature.values());
  }
}
