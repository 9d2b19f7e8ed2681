package io.kindb.bench.mix;

import io.kindb.bench.schema.Share;
import java.util.List;

/**
 * How one generator runs the mix.
 *
 * @param serverPids local server processes whose CPU time is reported
 */
public record MixSettings(Share share, int connectionCount, long seed, List<Long> serverPids) {}
