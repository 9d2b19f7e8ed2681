package io.kindb.bench.history.check;

import static io.kindb.bench.history.model.LockStrength.KEY_SHARE;
import static io.kindb.bench.history.model.LockStrength.NO_KEY_UPDATE;
import static io.kindb.bench.history.model.LockStrength.SHARE;
import static io.kindb.bench.history.model.LockStrength.UPDATE;
import static io.kindb.bench.history.model.Response.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.history.model.CriticalSection;
import io.kindb.bench.history.model.Response;
import org.junit.jupiter.api.Test;

class MutexCheckerTest {
  private final MutexChecker checker = new MutexChecker();

  @Test
  void compatibleLocksMayOverlap() {
    recordSection(new CriticalSection(1, NO_KEY_UPDATE, 10, 0, true, 20), SUCCESS);
    recordSection(new CriticalSection(1, KEY_SHARE, 15, 0, false, 50), SUCCESS);
    recordSection(new CriticalSection(1, SHARE, 30, 1, false, 40), SUCCESS);
    recordSection(new CriticalSection(1, SHARE, 35, 1, false, 45), SUCCESS);

    assertThat(checker.findViolations()).isEmpty();
  }

  @Test
  void conflictingLocksMayNotOverlapEvenBehindAShorterOne() {
    recordSection(new CriticalSection(1, SHARE, 10, 0, false, 90), SUCCESS);
    recordSection(new CriticalSection(1, SHARE, 20, 0, false, 30), SUCCESS);
    recordSection(new CriticalSection(1, UPDATE, 40, 0, false, 50), SUCCESS);

    assertThat(checker.findViolations()).singleElement().asString().contains("overlaps");
  }

  @Test
  void lostLockMayOverlapIfItsCommitIsRefused() {
    recordSection(new CriticalSection(1, UPDATE, 10, 0, true, 90), "40001");
    recordSection(new CriticalSection(1, UPDATE, 20, 0, true, 30), SUCCESS);

    assertThat(checker.findViolations()).isEmpty();
  }

  @Test
  void nextHolderMustReadTheIncrement() {
    recordSection(new CriticalSection(1, UPDATE, 10, 0, true, 20), SUCCESS);
    recordSection(new CriticalSection(1, SHARE, 30, 0, false, 40), SUCCESS);

    assertThat(checker.findViolations()).singleElement().asString().contains("counter=1");
  }

  @Test
  void incrementWithUnknownOutcomeMayBeReadButARefusedOneMayNot() {
    recordSection(new CriticalSection(1, UPDATE, 10, 0, true, 20), "40003");
    recordSection(new CriticalSection(1, SHARE, 30, 1, false, 40), SUCCESS);
    assertThat(checker.findViolations()).isEmpty();

    recordSection(new CriticalSection(1, UPDATE, 50, 1, true, 60), "40001");
    recordSection(new CriticalSection(1, SHARE, 70, 2, false, 80), SUCCESS);
    assertThat(checker.findViolations()).singleElement().asString().contains("no commit");
  }

  private void recordSection(CriticalSection section, String sqlState) {
    checker.recordSection(
        section,
        new Response(
            "host",
            section.lockedMicros(),
            section.commitSentMicros() + 1,
            sqlState,
            0,
            false,
            null,
            null));
  }
}
