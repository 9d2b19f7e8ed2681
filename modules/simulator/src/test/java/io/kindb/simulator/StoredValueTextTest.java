package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The text of a stored value must be valid input, since a dump consists of it. */
class StoredValueTextTest extends RowLockTestBase {
  @Test
  @ExpectedFailure("the limit of 1,000 digits applies to the input, and not to the stored number")
  void textOfALargeJsonbNumberIsValidInput() {
    client.query("CREATE TABLE documents (body jsonb)");
    client.query("INSERT INTO documents VALUES ('{\"a\": 1e1500}')");

    assertThat(format(runUnblocked(client, "UPDATE documents SET body = body::text::jsonb")))
        .isEqualTo("UPDATE 1");
  }
}
