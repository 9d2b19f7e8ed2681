package io.kindb.runtime.core;

import java.util.Comparator;
import java.util.List;

/**
 * Separates the delay that a node's frame rate causes from the network's jitter. See
 * journal/design/pacing-controller.md.
 *
 * <p>The <i>jitter</i> is the queueing delay that remains at a low rate. The <i>free rate</i> is
 * the highest one at which the delay has stayed near the lowest one. A delay that persists well
 * below the free rate has another cause, and becomes the new jitter. Above the free rate, only that
 * lowest delay counts as jitter. The lowest delay rises only after a whole minute at a low rate,
 * since short episodes of high delay would otherwise add up.
 */
final class CongestionEstimator {
  /** The frames that one connection has sent in a window, and its queueing delay. */
  record LinkSample(int peerNodeId, int frameCount, long queueDelayNanos) {}

  private static final int INITIAL_WINDOW_COUNT = 30;
  private static final double MIN_FREE_FRAMES_PER_SECOND = 500;
  private static final double LOW_RATE_FRACTION = 0.75;

  /** The jitter follows the delay this long after a low rate, which rises as pacing ends. */
  private static final int ADAPTATION_WINDOW_COUNT = 20;

  private static final double HIGH_RATE_FACTOR = 1.25;
  private static final double TOLERANCE_PER_JITTER = 0.25;

  /** A frame waits for a timer of 1 ms, which a shorter delay does not repay. */
  private static final double MIN_TOLERANCE_NANOS = 400_000;

  /** A longer delay is congestion at any rate, since a saturated network limits the rate too. */
  private static final double MAX_JITTER_NANOS = 10_000_000;

  /** Limits the effect of a pause of this process, which delays all connections. */
  private static final double MAX_STEP_NANOS = 1_000_000;

  /** Such a rise shows a growing backlog, and is followed faster. */
  private static final double SURGE_NANOS = 4_000_000;

  private static final double SURGE_GAIN = 0.5;

  /** A fall by half shows that a backlog has drained, after which pacing only adds delay. */
  private static final double DRAIN_GAIN = 0.75;

  private static final double DELAY_GAIN = 0.25;
  private static final double JITTER_GAIN = 1.0 / 16;

  /** The lowest delay is measured again while the rate stays below this part of the free rate. */
  private static final double QUIET_RATE_FRACTION = 0.5;

  private static final int QUIET_WINDOW_COUNT = 600;

  /** The free rate follows a change of the network in about five minutes. */
  private static final double EXPIRY_GAIN = 1.0 / 3_000;

  private long windowCount;
  private long adaptationEndWindow;
  private double delayNanos;
  private double jitterNanos;
  private double lowestDelayNanos;
  private double freeFramesPerSecond;
  private boolean wasIdle;
  private int quietWindowCount;
  private double lowestQuietDelayNanos;

  /**
   * Adds a window, and returns the delay that is due to the frame rate, or 0.
   *
   * @param longestGapNanos an upper bound of this process's pauses in the window
   */
  long estimateDelayNanos(List<LinkSample> samples, long durationNanos, long longestGapNanos) {
    double framesPerSecond = 1e9 * countFrames(samples) / durationNanos;
    double medianNanos = (double) computeMedianDelayNanos(samples);
    double stepNanos = medianNanos - delayNanos;
    // After an idle window, the gap is the time before the traffic began.
    long maxPauseNanos = wasIdle ? 0 : longestGapNanos;
    wasIdle = framesPerSecond < MIN_FREE_FRAMES_PER_SECOND;
    if (stepNanos > SURGE_NANOS + maxPauseNanos) {
      delayNanos += SURGE_GAIN * stepNanos;
    } else if (-stepNanos > Math.clamp(delayNanos / 2, MAX_STEP_NANOS, SURGE_NANOS)) {
      delayNanos += DRAIN_GAIN * stepNanos;
    } else {
      delayNanos += DELAY_GAIN * Math.min(stepNanos, MAX_STEP_NANOS + delayNanos - jitterNanos);
    }
    updateLowestDelay(framesPerSecond);
    updateJitter(framesPerSecond);
    if (computeExcessNanos(Math.max(medianNanos, delayNanos), lowestDelayNanos) <= 0) {
      freeFramesPerSecond += DELAY_GAIN * Math.max(0, framesPerSecond - freeFramesPerSecond);
    } else {
      freeFramesPerSecond -= EXPIRY_GAIN * Math.max(0, freeFramesPerSecond - framesPerSecond);
    }
    return (long) Math.max(0, computeExcessNanos(delayNanos, jitterNanos));
  }

  private static double computeExcessNanos(double delayNanos, double baselineNanos) {
    return delayNanos
        - baselineNanos
        - Math.max(MIN_TOLERANCE_NANOS, TOLERANCE_PER_JITTER * baselineNanos);
  }

  private void updateLowestDelay(double framesPerSecond) {
    lowestQuietDelayNanos =
        quietWindowCount == 0 ? delayNanos : Math.min(lowestQuietDelayNanos, delayNanos);
    boolean isQuiet =
        framesPerSecond
            < Math.max(MIN_FREE_FRAMES_PER_SECOND, QUIET_RATE_FRACTION * freeFramesPerSecond);
    quietWindowCount = isQuiet ? quietWindowCount + 1 : 0;
    if (quietWindowCount == QUIET_WINDOW_COUNT) {
      quietWindowCount = 0;
      lowestDelayNanos = lowestQuietDelayNanos;
    }
    if (++windowCount <= INITIAL_WINDOW_COUNT || delayNanos < lowestDelayNanos) {
      lowestDelayNanos = delayNanos;
    }
  }

  private void updateJitter(double framesPerSecond) {
    if (framesPerSecond < LOW_RATE_FRACTION * freeFramesPerSecond) {
      adaptationEndWindow = windowCount + ADAPTATION_WINDOW_COUNT;
    }
    if (framesPerSecond < MIN_FREE_FRAMES_PER_SECOND) {
      jitterNanos = delayNanos;
    } else if (windowCount < adaptationEndWindow && framesPerSecond < freeFramesPerSecond) {
      jitterNanos += JITTER_GAIN * (delayNanos - jitterNanos);
    } else if (framesPerSecond > HIGH_RATE_FACTOR * freeFramesPerSecond) {
      jitterNanos = lowestDelayNanos;
    }
    jitterNanos = Math.min(Math.clamp(jitterNanos, lowestDelayNanos, delayNanos), MAX_JITTER_NANOS);
  }

  /** Returns the queueing delay of the median frame, on which one slow peer has little effect. */
  static long computeMedianDelayNanos(List<LinkSample> samples) {
    long remainingCount = countFrames(samples) / 2;
    for (LinkSample sample :
        samples.stream().sorted(Comparator.comparingLong(LinkSample::queueDelayNanos)).toList()) {
      remainingCount -= sample.frameCount();
      if (remainingCount < 0) {
        return sample.queueDelayNanos();
      }
    }
    return 0;
  }

  static long countFrames(List<LinkSample> samples) {
    return samples.stream().mapToLong(LinkSample::frameCount).sum();
  }
}
