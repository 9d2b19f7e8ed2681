package io.kindb.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.leader.TransactionShares.Result;
import io.kindb.partition.protocol.TransactionId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The older of two transactions has just been refused beside the younger, which has then ended. */
class TransactionSharesTest {
  private static final int LIMIT_BYTES = 800;
  private static final TransactionId OLDER = new TransactionId(1, 0);
  private static final TransactionId YOUNGER = new TransactionId(2, 0);

  private final TransactionShares shares = new TransactionShares();

  @BeforeEach
  void refuseOlderTransaction() {
    assertThat(resizeShare(YOUNGER, 500, 0)).isEqualTo(Result.GRANTED);
    assertThat(resizeShare(OLDER, 500, 0)).isEqualTo(Result.EXCEEDS_TOTAL_LIMIT);
    shares.releaseShare(1, YOUNGER);
  }

  @Test
  void youngerTransactionLeavesRoomUntilTheOlderCommits() {
    assertThat(resizeShare(YOUNGER, 500, 1_000)).isEqualTo(Result.EXCEEDS_TOTAL_LIMIT);
    assertThat(resizeShare(YOUNGER, 100, 1_000)).isEqualTo(Result.GRANTED);
    assertThat(resizeShare(OLDER, 500, 1_000)).isEqualTo(Result.GRANTED);

    shares.endPriority(OLDER);
    shares.releaseShare(1, OLDER);

    assertThat(resizeShare(YOUNGER, 500, 1_000)).isEqualTo(Result.GRANTED);
  }

  @Test
  void priorityEndsWithoutRetries() {
    assertThat(resizeShare(YOUNGER, 500, 3_000)).isEqualTo(Result.GRANTED);
  }

  @Test
  void priorityEndsIfTheTransactionCanNeverFit() {
    assertThat(resizeShare(OLDER, LIMIT_BYTES + 1, 0)).isEqualTo(Result.EXCEEDS_TRANSACTION_LIMIT);

    assertThat(resizeShare(YOUNGER, 500, 0)).isEqualTo(Result.GRANTED);
  }

  private Result resizeShare(TransactionId age, long byteCount, long nowMillis) {
    return shares.resizeShareByAge(1, age, age, byteCount, LIMIT_BYTES, LIMIT_BYTES, nowMillis);
  }
}
