/**
 * The open-loop traffic mix.
 *
 * <p>{@link io.kindb.bench.mix.Traffic} schedules requests. Each worker plans one against the
 * model, runs it on its own connection, has the model check the answer and records the latency.
 */
package io.kindb.bench.mix;
