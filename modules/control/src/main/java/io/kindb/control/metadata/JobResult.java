package io.kindb.control.metadata;

import org.jspecify.annotations.Nullable;

/** A finished schema change, with the last version that it published. */
public record JobResult(JobHeader header, long catalogVersion, @Nullable JobError error) {}
