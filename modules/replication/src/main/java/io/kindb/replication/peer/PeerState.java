package io.kindb.replication.peer;

import org.jspecify.annotations.Nullable;

/**
 * The monitor's knowledge of one peer.
 *
 * <p>A new boot of the peer replaces the recorded one only after the peer has verified the recorded
 * mark against its own history. That also rejects delayed heartbeats of earlier boots.
 */
final class PeerState {
  /** Multiplies the timeout of a peer that {@linkplain Heartbeat#expectsPauses expects pauses}. */
  private static final int PAUSE_TIMEOUT_FACTOR = 3;

  /** The number of local event loops that have a group with the peer. */
  int referenceCount;

  /** The ticks since either side last needed the other. */
  int unneededTicks;

  /** The boot that the loops were told is up. */
  @Nullable PeerBoot publishedBoot;

  boolean isFailurePublished;

  final LinkHealth linkHealth = new LinkHealth();

  private final StoreMark storedMark;
  private @Nullable PeerBoot boot;
  private StoreMark verifiedMark = StoreMark.NONE;
  private long unverifiedBootId;
  private long lastSequence;
  private int silentTicks;
  private boolean isHearing;
  private boolean isHeard;
  private boolean expectsPauses;

  PeerState(StoreMark storedMark) {
    this.storedMark = storedMark;
  }

  StoreMark getRecordedMark() {
    return boot == null ? storedMark : boot.getMark();
  }

  StoreMark getVerifiedMark() {
    return verifiedMark;
  }

  boolean isHearing() {
    return isHearing;
  }

  /** Returns the peer's process if both sides hear each other. */
  @Nullable PeerBoot getLiveBoot() {
    return isHearing && isHeard ? boot : null;
  }

  /**
   * Takes in a heartbeat whose recorded mark is in the local history. Returns true if the peer
   * should get an answer before the next tick.
   */
  boolean handleHeartbeat(Heartbeat heartbeat, long localBootId) {
    long bootId = heartbeat.senderMark().bootId();
    boolean isBootRecorded = heartbeat.recordedMark().bootId() == localBootId;
    boolean isAnswerDue = !isBootRecorded && !heartbeat.recordedMark().equals(verifiedMark);
    verifiedMark = heartbeat.recordedMark();
    StoreMark recordedMark = getRecordedMark();
    if (bootId != recordedMark.bootId() && !isVerified(recordedMark, heartbeat)) {
      isAnswerDue |= bootId != unverifiedBootId;
      unverifiedBootId = bootId;
      return isAnswerDue;
    }
    if (boot == null || boot.bootId != bootId) {
      StoreMark firstMark = bootId == recordedMark.bootId() ? recordedMark : heartbeat.senderMark();
      boot = new PeerBoot(firstMark, heartbeat.loopCount());
      lastSequence = 0;
      isHearing = false;
    }
    if (heartbeat.sequence() > lastSequence) {
      lastSequence = heartbeat.sequence();
      linkHealth.handleHeartbeat(heartbeat);
      expectsPauses = heartbeat.expectsPauses();
      boot.recordMessage(heartbeat.senderMark().walPosition());
      isAnswerDue |= !isHearing || (isHeard && !heartbeat.isHearing());
      isHearing = true;
      isHeard = isBootRecorded && heartbeat.isHearing();
    }
    return isAnswerDue;
  }

  /**
   * Returns true if the peer has been silent for more than {@code timeoutTicks}. Counting ticks
   * rather than time keeps a pause of this process from looking like a failure of every peer.
   *
   * @param hasBulkInput whether its heartbeats may be waiting behind large frames that are arriving
   */
  boolean countTick(int timeoutTicks, boolean hasBulkInput) {
    silentTicks = boot != null && (boot.pollReceived() || hasBulkInput) ? 0 : silentTicks + 1;
    return silentTicks >= timeoutTicks * (expectsPauses ? PAUSE_TIMEOUT_FACTOR : 1);
  }

  void stopHearing() {
    isHearing = false;
  }

  private static boolean isVerified(StoreMark recordedMark, Heartbeat heartbeat) {
    return recordedMark.equals(StoreMark.NONE) || recordedMark.equals(heartbeat.verifiedMark());
  }
}
