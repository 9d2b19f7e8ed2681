package io.kindb.partition.protocol;

import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.codec.RecordCodec;

/**
 * Asks a node in which term its replica follows a leader. Any event loop answers, after the request
 * has raised the node's clock.
 */
@Since(5)
public record TermQuery(int partitionId) {
  public static final Service<TermQuery, Answer> SERVICE =
      new Service<>(34, RecordCodec.create(TermQuery.class), RecordCodec.create(Answer.class));

  /** {@code term} is 0 unless the replica may confirm a leader. */
  @Since(5)
  public record Answer(long term) {}
}
