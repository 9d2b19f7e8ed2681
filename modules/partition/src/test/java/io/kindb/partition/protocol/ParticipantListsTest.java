package io.kindb.partition.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParticipantListsTest {
  @Test
  void everyParticipantOfAWideTransactionCanBeItsPrimary() {
    var random = new SplittableRandom(1);
    int[] partitionIds = IntStream.rangeClosed(1, 12).toArray();
    var primaryIds = new HashSet<Integer>();
    for (int count = 0; count < 200; count++) {
      int[] participantIds = partitionIds.clone();
      ParticipantLists.selectPrimary(participantIds, random);

      assertThat(participantIds).containsExactlyInAnyOrder(partitionIds);
      primaryIds.add(
          ParticipantLists.getPrimaryId(
              ParticipantLists.createList(participantIds, participantIds[1])));
    }
    assertThat(primaryIds).hasSize(partitionIds.length);
  }
}
