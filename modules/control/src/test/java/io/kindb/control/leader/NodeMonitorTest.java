package io.kindb.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.ClusterSettings;
import io.kindb.control.image.ImageDelta;
import io.kindb.control.image.Member;
import io.kindb.control.image.NodeDescriptor;
import io.kindb.control.image.Topology;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.NodeAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class NodeMonitorTest {
  private static final NodeAddress ADDRESS = new NodeAddress("host", 5433);
  private static final Member REPLACED =
      new Member(
          1, new NodeDescriptor(1, ADDRESS, "", 1, ClusterVersion.LATEST), Member.State.ACTIVE);
  private static final Member SUCCESSOR =
      new Member(
          2, new NodeDescriptor(2, ADDRESS, "", 1, ClusterVersion.LATEST), Member.State.ACTIVE);

  private long nowMillis;
  private final NodeMonitor monitor = new NodeMonitor(() -> nowMillis);

  @Test
  void replacedNodeThatLateHeartbeatActivatedDiesBeforeTheTimeout() {
    monitor.recordHeartbeat(REPLACED.nodeId(), REPLACED.descriptor(), false, false);
    nowMillis += 10_000;
    assertThat(collectChangedMembers()).isEmpty();

    monitor.recordHeartbeat(SUCCESSOR.nodeId(), SUCCESSOR.descriptor(), false, false);
    assertThat(collectChangedMembers()).containsExactly(REPLACED.withState(Member.State.DEAD));
  }

  @Test
  void lateHeartbeatOfReplacedNodeDoesNotAffectItsSuccessor() {
    nowMillis += 10_000;
    monitor.recordHeartbeat(REPLACED.nodeId(), REPLACED.descriptor(), false, false);
    assertThat(collectChangedMembers()).isEmpty();
  }

  @Test
  void activeMemberIsAPredecessorOnlyOfALiveSuccessor() {
    List<Member> members = List.of(REPLACED, SUCCESSOR);
    assertThat(monitor.listPredecessors(members, SUCCESSOR)).isEmpty();

    monitor.recordHeartbeat(SUCCESSOR.nodeId(), SUCCESSOR.descriptor(), false, false);
    assertThat(monitor.listPredecessors(members, SUCCESSOR)).containsExactly(REPLACED);
    assertThat(monitor.listPredecessors(members, REPLACED)).isEmpty();
  }

  @Test
  void deadMemberIsAwaitedForAnHour() {
    var retention = new LearnerRetention(monitor);
    var members = new TreeMap<>(Map.of(1, REPLACED.withState(Member.State.DEAD)));
    var topology =
        new Topology(ClusterSettings.DEFAULT, 2, members, List.of(), ClusterVersion.LATEST);

    assertThat(retention.isAwaited(topology, 1)).isTrue();
    nowMillis += LearnerRetention.MAX_SILENCE_MILLIS;
    assertThat(retention.isAwaited(topology, 1)).isFalse();
  }

  private List<Member> collectChangedMembers() {
    var members = new TreeMap<>(Map.of(REPLACED.nodeId(), REPLACED, SUCCESSOR.nodeId(), SUCCESSOR));
    var change = ImageDelta.TopologyChange.create(null);
    monitor.collectChanges(
        new Topology(ClusterSettings.DEFAULT, 3, members, List.of(), ClusterVersion.LATEST),
        change);
    return change.members();
  }
}
