package io.kindb.kvclient;

import io.kindb.partition.protocol.ForwardedRead;
import io.kindb.replication.ReadQuorum;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answers of a row's replicas to one {@link ForwardedRead}, at most one of each node. */
final class ForwardedRow {
  private final List<ForwardedRead.Answer> answers = new ArrayList<>(2);

  void addAnswer(ForwardedRead.Answer answer) {
    if (findAnswer(answer.nodeId()) == null) {
      answers.add(answer);
    }
  }

  boolean hasAllAnswers() {
    return !answers.isEmpty() && answers.size() >= answers.getFirst().request().replicaCount();
  }

  /** Returns the first answer that has the row. */
  ForwardedRead.@Nullable Answer findLeaderAnswer() {
    for (ForwardedRead.Answer answer : answers) {
      if (answer.answers().rows().getFirst() != null) {
        return answer;
      }
    }
    return null;
  }

  /**
   * Returns whether the followers' reports confirm the leader that named {@code quorum}. Each
   * follows the scan, and its sender's clock has passed the read's timestamp (I6).
   */
  boolean isConfirmed(ReadQuorum quorum) {
    int count = 0;
    for (int index = 0; index < quorum.nodeIds().length; index++) {
      ForwardedRead.Answer answer = findAnswer(quorum.nodeIds()[index]);
      ForwardedRead.FollowerReport report = answer == null ? null : answer.followerReport();
      if (report != null
          && report.bootId() == quorum.bootIds()[index]
          && report.term() == quorum.term()) {
        count++;
      }
    }
    return count >= quorum.requiredCount();
  }

  private ForwardedRead.@Nullable Answer findAnswer(int nodeId) {
    for (ForwardedRead.Answer answer : answers) {
      if (answer.nodeId() == nodeId) {
        return answer;
      }
    }
    return null;
  }
}
