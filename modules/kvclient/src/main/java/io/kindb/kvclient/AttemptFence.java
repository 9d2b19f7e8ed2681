package io.kindb.kvclient;

import io.kindb.catalog.Schema;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.runtime.Promise;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog version that the requests of one attempt carry (I13). Once a partition has confirmed
 * the version that planned the attempt, it continues under later versions that are equivalent for
 * it. So unrelated schema changes do not restart a long check.
 */
public final class AttemptFence {
  private final Gateway gateway;
  private final Predicate<Schema> isEquivalent;
  private FenceTag tag;
  private boolean confirmed;
  private boolean fixed;

  /** Creates a fence that stays at the version of {@code schema}. */
  public AttemptFence(Gateway gateway, Schema schema) {
    this(gateway, FenceTag.forTransaction(schema.getVersion()));
  }

  /** Creates a fence that stays at {@code tag}. */
  public AttemptFence(Gateway gateway, FenceTag tag) {
    this.gateway = gateway;
    this.tag = tag;
    isEquivalent = _ -> false;
    fixed = true;
  }

  public AttemptFence(Gateway gateway, Schema schema, Predicate<Schema> isEquivalent) {
    this.gateway = gateway;
    this.isEquivalent = isEquivalent;
    tag = FenceTag.forTransaction(schema.getVersion());
  }

  public FenceTag getTag() {
    return tag;
  }

  public boolean isConfirmed() {
    return confirmed;
  }

  public void recordConfirmation() {
    confirmed = true;
  }

  /**
   * Runs {@code requests}, which uses {@link #getTag}. Repeats it after a partition has refused
   * that tag, for as long as the newest version is equivalent.
   */
  public <T> Promise<T> runRequests(Supplier<Promise<T>> requests) {
    return runRequests(requests, () -> 0);
  }

  /** As above. {@code excludedMillis} is a growing total of time that counts towards no timeout. */
  public <T> Promise<T> runRequests(Supplier<Promise<T>> requests, LongSupplier excludedMillis) {
    return fixed ? requests.get() : runRequests(requests, excludedMillis, null);
  }

  private <T> Promise<T> runRequests(
      Supplier<Promise<T>> requests,
      LongSupplier excludedMillis,
      @Nullable RetrySchedule earlierRetries) {
    long version = tag.version();
    return Promise.start(requests)
        .recover(
            failure -> {
              if (!confirmed
                  || !(failure instanceof RetryException retry)
                  || (retry.getReason() != Reason.STALE_CATALOG
                      && retry.getReason() != Reason.PARTITION_BEHIND)) {
                return Promise.failed(failure);
              }
              RetrySchedule retries =
                  earlierRetries != null
                      ? earlierRetries
                      : new RetrySchedule(gateway, excludedMillis);
              return retries
                  .awaitRetry(retry, version)
                  .then(
                      _ ->
                          tryAdvanceTag()
                              ? runRequests(requests, excludedMillis, retries)
                              : Promise.failed(failure));
            });
  }

  /** Returns whether the newest version is equivalent to the one that planned the attempt. */
  public boolean acceptsLatestVersion() {
    return isEquivalent.test(gateway.getLatestSchema());
  }

  private boolean tryAdvanceTag() {
    Schema latest = gateway.getLatestSchema();
    fixed = fixed || (latest.getVersion() != tag.version() && !isEquivalent.test(latest));
    if (!fixed) {
      tag = FenceTag.forTransaction(latest.getVersion());
    }
    return !fixed;
  }
}
