package io.kindb.bench.mix;

/**
 * Finds the highest rate that meets the limits. It multiplies or divides the rate until one trial
 * has passed and one has failed, then bisects. Not thread-safe.
 */
public final class RateSearch {
  private static final double STEP_FACTOR = 1.5;
  private static final double RESOLUTION = 1.05;
  private static final int MAX_TRIAL_COUNT = 16;

  private final double initialRate;
  private double highestPassingRate;
  private double lowestFailingRate = Double.POSITIVE_INFINITY;
  private int trialCount;

  public RateSearch(double initialRate) {
    this.initialRate = initialRate;
  }

  public boolean isFinished() {
    return trialCount == MAX_TRIAL_COUNT || lowestFailingRate <= highestPassingRate * RESOLUTION;
  }

  public double getNextRate() {
    if (trialCount == 0) {
      return initialRate;
    }
    if (highestPassingRate == 0) {
      return lowestFailingRate / STEP_FACTOR;
    }
    return Double.isInfinite(lowestFailingRate)
        ? highestPassingRate * STEP_FACTOR
        : Math.sqrt(highestPassingRate * lowestFailingRate);
  }

  /** Records the result of a trial at {@link #getNextRate}. */
  public void recordTrial(boolean passed) {
    double rate = getNextRate();
    if (passed) {
      highestPassingRate = rate;
    } else {
      lowestFailingRate = rate;
    }
    trialCount++;
  }
}
