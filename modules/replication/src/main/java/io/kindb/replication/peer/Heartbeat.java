package io.kindb.replication.peer;

import io.kindb.replication.NodeHealth;
import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Since;
import io.kindb.runtime.Topic;
import io.kindb.runtime.codec.RecordCodec;

/**
 * One node's periodic statement to a peer.
 *
 * @param sequence orders the heartbeats of one boot
 * @param senderMark the sender's current mark
 * @param recordedMark the highest mark that the sender has seen of the recipient
 * @param verifiedMark the recipient's last {@code recordedMark}, which the sender has found in its
 *     own history
 * @param isHearing whether the sender has recently heard from the boot in {@code recordedMark}
 * @param isNeeded whether the sender has a group with the recipient
 * @param tick counts the sender's heartbeat intervals
 * @param echoedTick the latest {@code tick} that the sender has received from the recipient
 * @param isCongested whether the sender has recently stalled, or had late echoes from most of its
 *     other peers. Its late echoes are then no evidence against the recipient
 * @param isDeferrable whether this is a periodic heartbeat on a link that is up
 * @param hasDivergedReplica whether a replica of the sender knows that its group has two histories
 * @param expectsPauses whether the sender has recently worked on a huge transaction
 */
record Heartbeat(
    long sequence,
    int loopCount,
    StoreMark senderMark,
    StoreMark recordedMark,
    StoreMark verifiedMark,
    boolean isHearing,
    boolean isNeeded,
    long tick,
    long echoedTick,
    NodeHealth health,
    boolean isCongested,
    boolean isDeferrable,
    @Since(6) boolean hasDivergedReplica,
    @Since(6) boolean expectsPauses)
    implements Deferrable {
  static final Topic<Heartbeat> TOPIC = new Topic<>(1, RecordCodec.create(Heartbeat.class));
}
