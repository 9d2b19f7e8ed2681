package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.stream.DecodedTransaction;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A slot sends a referential action as its BEFORE triggers leave it. */
class StreamOfActionTest extends SlotTestBase {
  @Test
  void nullThatATriggerReplacesIsNotSent() {
    connection.query(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE notes (id int PRIMARY KEY, author_id int NOT NULL REFERENCES users ON DELETE SET NULL);
        CREATE FUNCTION reassign() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN IF NEW.author_id IS NULL THEN INSERT INTO users VALUES (0); NEW.author_id := 0; END IF; RETURN NEW; END';
        CREATE TRIGGER reassign BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION reassign();
        INSERT INTO users VALUES (1), (2); INSERT INTO notes VALUES (7, 1);
        CREATE PUBLICATION feed FOR TABLE users, notes""");
    createSlot();

    connection.query("DELETE FROM users WHERE id = 1; UPDATE notes SET author_id = 2");

    assertThat(readDecodedTransactions(1, openSlot(1)))
        .flatMap(DecodedTransaction::changes)
        .map(
            change ->
                change.newValue() == null
                    ? "delete " + Arrays.toString(change.decodeOldRow().values())
                    : Arrays.toString(change.decodeNewRow().values()))
        .containsSubsequence("[0]", "[7, 0]", "delete [1]")
        .containsSubsequence("[7, 0]", "[7, 2]")
        .hasSize(4);
  }
}
