package io.kindb.partition.protocol;

import java.util.random.RandomGenerator;

/**
 * The participant lists that prepares carry.
 *
 * <p>If each of n participants held the full list, storage and recovery would grow with n squared.
 * So in a transaction with many participants only the first, the <em>primary</em>, gets the full
 * list. Each other one gets a <em>delegating</em> list: the primary, itself, and the negated count.
 * It learns the outcome from the primary, and forgets a commit only after the primary has.
 */
public final class ParticipantLists {
  private static final int MAX_FULLY_LISTED_COUNT = 8;

  private ParticipantLists() {}

  /**
   * Moves a random participant to the front, if the list needs a primary. All others query the
   * primary, so it must not be the same partition in every wide transaction.
   */
  public static void selectPrimary(int[] participantIds, RandomGenerator random) {
    if (participantIds.length > MAX_FULLY_LISTED_COUNT) {
      int index = random.nextInt(participantIds.length);
      int primaryId = participantIds[index];
      participantIds[index] = participantIds[0];
      participantIds[0] = primaryId;
    }
  }

  /** Returns the list for {@code partitionId}, which is one of {@code participantIds}. */
  public static int[] createList(int[] participantIds, int partitionId) {
    return participantIds.length <= MAX_FULLY_LISTED_COUNT || partitionId == participantIds[0]
        ? participantIds
        : new int[] {participantIds[0], partitionId, -participantIds.length};
  }

  public static boolean isDelegating(int[] list) {
    return list.length == 3 && list[2] < 0;
  }

  /** Returns whether only the primary has the full list. */
  public static boolean isWide(int[] list) {
    return getParticipantCount(list) > MAX_FULLY_LISTED_COUNT;
  }

  public static int getParticipantCount(int[] list) {
    return isDelegating(list) ? -list[2] : list.length;
  }

  public static int getPrimaryId(int[] delegatingList) {
    return delegatingList[0];
  }

  public static int getOwnId(int[] delegatingList) {
    return delegatingList[1];
  }
}
