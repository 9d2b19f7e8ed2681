package io.kindb.transaction.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.RetryException.Reason;
import io.kindb.transaction.execution.AttemptMode.Access;
import io.kindb.transaction.execution.AttemptMode.Failure;
import io.kindb.transaction.execution.AttemptMode.Progress;
import io.kindb.transaction.execution.AttemptMode.Repetition;
import io.kindb.transaction.execution.AttemptMode.Transition;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class AttemptModeTest {
  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      delimiter = '|',
      textBlock =
          """
          access       | reason          | progress      | canRunBody | repetition | nextAccess   | verifies
          OPTIMISTIC   | READ_RESTART    | UNFINISHED    | true       | READS      | OPTIMISTIC   | false
          OPTIMISTIC   | READ_RESTART    | UNFINISHED    | false      | NONE       | OPTIMISTIC   | false
          OPTIMISTIC   | WRITE_CONFLICT  | FINISHED      | true       | BODY       | LOCKING      | false
          OPTIMISTIC   | WRITE_CONFLICT  | FINISHED      | false      | NONE       | LOCKING      | false
          OPTIMISTIC   | KEY_CONFLICT    | FINISHED      | true       | BODY       | LOCKING      | false
          OPTIMISTIC   | CHECK_CONFLICT  | FINISHED      | true       | CHECKS     | OPTIMISTIC   | true
          OPTIMISTIC   | CHECK_CONFLICT  | UNFINISHED    | true       | BODY       | OPTIMISTIC   | true
          OPTIMISTIC   | VOTE_OVERDUE    | PLAIN_INSERTS | true       | CHECKS     | OPTIMISTIC   | false
          OPTIMISTIC   | ROW_LOCKED      | FINISHED      | true       | BODY       | SHARED_PATCH | true
          OPTIMISTIC   | ROW_LOCKED      | PLAIN_INSERTS | true       | CHECKS     | SHARED_PATCH | true
          OPTIMISTIC   | ROW_LOCKED      | FINISHED      | false      | CHECKS     | SHARED_PATCH | true
          OPTIMISTIC   | CASCADE_RUNNING | FINISHED      | true       | BODY       | OPTIMISTIC   | false
          OPTIMISTIC   | CASCADE_RUNNING | PLAIN_INSERTS | true       | CHECKS     | OPTIMISTIC   | false
          OPTIMISTIC   | STALE_CATALOG   | FINISHED      | true       | CHECKS     | OPTIMISTIC   | false
          OPTIMISTIC   | STALE_CATALOG   | UNFINISHED    | false      | NONE       | OPTIMISTIC   | false
          SHARED_PATCH | WRITE_CONFLICT  | FINISHED      | true       | BODY       | LOCKING      | false
          LOCKING      | ROW_LOCKED      | FINISHED      | true       | CHECKS     | LOCKING      | true
          LOCKING      | DEADLOCK        | UNFINISHED    | true       | BODY       | LOCKING      | false
          LOCKING      | DEADLOCK        | PLAIN_INSERTS | false      | CHECKS     | LOCKING      | false
          LOCKING      | LOCKS_LOST      | FINISHED      | true       | BODY       | LOCKING      | false
          """)
  void autocommitStatementRepeatsWhatItMust(
      Access access,
      Reason reason,
      Progress progress,
      boolean canRunBody,
      Repetition repetition,
      Access nextAccess,
      boolean verifies) {
    var failure =
        new Failure(reason, false, CompletionMode.AUTOCOMMIT, false, progress, canRunBody);

    Transition transition =
        new AttemptMode(access, EnumSet.noneOf(AttemptMode.Flag.class), 0, 0)
            .selectTransition(failure);
    assertThat(transition.repetition()).isEqualTo(repetition);
    AttemptMode nextMode = transition.nextMode();
    assertThat(nextMode.access()).isEqualTo(nextAccess);
    assertThat(nextMode.hasFlag(AttemptMode.Flag.VERIFIES_CHECKS)).isEqualTo(verifies);
    assertThat(nextMode.hasFlag(AttemptMode.Flag.NEEDS_NEW_SNAPSHOT))
        .isEqualTo(repetition == Repetition.BODY);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      delimiter = '|',
      textBlock =
          """
          reason          | readCommitted | repeatableRead | commit
          READ_RESTART    | READS         | NONE           | READS
          WRITE_CONFLICT  | BODY          | NONE           | NONE
          KEY_CONFLICT    | BODY          | BODY           | NONE
          CHECK_CONFLICT  | CHECKS        | CHECKS         | CHECKS
          ROW_LOCKED      | CHECKS        | CHECKS         | CHECKS
          CASCADE_RUNNING | BODY          | BODY           | CHECKS
          LOCKS_LOST      | NONE          | NONE           | NONE
          DEADLOCK        | NONE          | NONE           | NONE
          OVERLOADED      | CHECKS        | CHECKS         | CHECKS
          CASCADE_BACKLOG | CHECKS        | CHECKS         | CHECKS
          """)
  void blockNeverRepeatsWhatItsClientHasSeen(
      Reason reason, Repetition readCommitted, Repetition repeatableRead, Repetition commit) {
    AttemptMode mode = AttemptMode.selectFirstMode(CompletionMode.IN_BLOCK);

    assertThat(
            Stream.of(
                    new Failure(
                        reason, false, CompletionMode.IN_BLOCK, false, Progress.FINISHED, true),
                    new Failure(
                        reason, false, CompletionMode.IN_BLOCK, true, Progress.FINISHED, true),
                    new Failure(
                        reason, false, CompletionMode.COMMIT, false, Progress.PLAIN_INSERTS, true))
                .map(failure -> mode.selectTransition(failure).repetition()))
        .containsExactly(readCommitted, repeatableRead, commit);
  }

  @ParameterizedTest
  @EnumSource
  void noFailureMakesTheNextAttemptLessCareful(Reason reason) {
    var careful =
        new AttemptMode(
            Access.LOCKING,
            EnumSet.of(AttemptMode.Flag.VERIFIES_CHECKS, AttemptMode.Flag.NEEDS_NEW_SNAPSHOT),
            0,
            2);
    var failure =
        new Failure(reason, false, CompletionMode.AUTOCOMMIT, false, Progress.FINISHED, true);

    assertThat(careful.selectTransition(failure).nextMode()).isEqualTo(careful);
  }

  @Test
  void blockVerifiesItsLocksWhenTheConflictCountHasDoubled() {
    AttemptMode mode = AttemptMode.selectFirstMode(CompletionMode.IN_BLOCK);
    var failure =
        new Failure(
            Reason.CHECK_CONFLICT, false, CompletionMode.IN_BLOCK, false, Progress.FINISHED, true);
    for (int conflictCount = 1; conflictCount <= 9; conflictCount++) {
      Transition transition = mode.selectTransition(failure);
      assertThat(transition.verifiesLocks()).isEqualTo(Set.of(2, 4, 8).contains(conflictCount));
      mode = transition.nextMode();
    }
  }
}
