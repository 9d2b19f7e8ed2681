# The baseline

Tag `baseline` is commit `0073b35a395d25652dcf00c631743be673cd3a21`, an early version that runs the whole main job.
Later versions are measured against it.

In three alternating runs on an idle machine, commit 5f3492f sustained a median of 1.9 times the baseline's rate, and loaded rows
1.8 times as fast. `journal/design/postgres-comparison.md` has every run.
