package io.kindb.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DataType;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.kvclient.sequence.SequenceCache;
import io.kindb.kvclient.sequence.SequenceGenerator;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.SequenceCounter;
import org.junit.jupiter.api.Test;

class SequenceRequestTest extends IntegrityTestBase {
  @Test
  void repeatedSetvalRequestDoesNotRepeatValues() {
    startTracker();
    var sequence =
        new Sequence(99, "numbers", DataType.BIGINT, 1, 1, 1, 1_000, 1, 0, NamespaceKey.DEFAULT);
    int partitionId = 1 + sequence.id() % TestCluster.PARTITION_COUNT;
    var request =
        new PartitionRequest.SetSequenceValue(sequence, 1, new SequenceCounter(500, true, 1));
    await(client.gateway.router().send(partitionId, request));
    assertThat(await(client.database.getNextValue(sequence, 1))).isEqualTo(501);

    await(client.gateway.router().send(partitionId, request));

    assertThat(await(client.database.getNextValue(sequence, 1))).isEqualTo(502);
  }

  @Test
  void cacheKeepsABoundedNumberOfSequencesThatTheCatalogLacks() {
    startTracker();
    var cache = new SequenceCache();
    var generator = new SequenceGenerator(client.gateway, cache);

    for (int id = 100; id < 2_000; id++) {
      var sequence =
          new Sequence(id, "numbers", DataType.BIGINT, 1, 1, 1, 1_000, 10, 0, NamespaceKey.DEFAULT);
      await(generator.verifyCachedValues(sequence));
      assertThat(await(generator.getNextValue(sequence, 1))).isEqualTo(1);
      assertThat(await(generator.getNextValue(sequence, 1))).isEqualTo(2);
    }

    assertThat(cache.getBlockCount()).isLessThanOrEqualTo(1_024);
  }
}
