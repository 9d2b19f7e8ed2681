package io.kindb.kvclient.read;

/**
 * Identifies a global snapshot.
 *
 * @param pinId the pin through which other transactions can read it, or 0 if it is not shared
 * @param catalogVersion the version under which it was taken
 */
public record PinnedSnapshot(long timestamp, long pinId, long catalogVersion) {}
