package io.kindb.kvclient;

import io.kindb.runtime.Promise;

/**
 * A background request that has just been sent.
 *
 * @param cost the work at its recipient, in point reads
 */
public record BackgroundRequest(int cost, Promise<?> response) {}
