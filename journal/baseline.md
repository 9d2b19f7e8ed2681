# The baseline

Tag `baseline` is commit `0073b35a395d25652dcf00c631743be673cd3a21`, an early version that runs the whole main job.
Later versions are measured against it.

The first alternating figures beside PostgreSQL, in `docs/performance.md`, are of the later commit f919ec8. The baseline
has not been timed against it in alternating runs, so no speed-up between the two is claimed.
