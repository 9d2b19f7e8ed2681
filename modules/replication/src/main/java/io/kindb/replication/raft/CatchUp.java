package io.kindb.replication.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's request to bring one member up to date outside the normal message flow. The leader
 * sends that member nothing else until the request is finished or has become obsolete.
 */
public final class CatchUp {
  private final MemberProgress member;
  private final long firstIndex;

  CatchUp(MemberProgress member, long firstIndex) {
    this.member = member;
    this.firstIndex = firstIndex;
  }

  public int getNodeId() {
    return member.nodeId;
  }

  /** Returns the index of the first entry that the member needs. */
  public long getFirstIndex() {
    return firstIndex;
  }

  /** Returns false once the leader has stepped down or has started over with this member. */
  public boolean isCurrent() {
    return member.isWaitingFor(this);
  }

  /** Returns the message that carries {@code entries}, or null if the request is obsolete. */
  public RaftMessage.@Nullable Append createAppend(List<LogEntry> entries) {
    return isCurrent() ? member.createCatchUpAppend(entries) : null;
  }

  /** Resumes replication after the {@code entryCount} entries that have been sent. */
  public void finishWithEntries(int entryCount) {
    if (isCurrent()) {
      member.resumePipeline(firstIndex + entryCount);
    }
  }

  /** Lets the leader probe the member's log again, after a snapshot or a failure. */
  public void finish() {
    if (isCurrent()) {
      member.resetToProbing();
    }
  }
}
