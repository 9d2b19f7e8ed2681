# The current LSN preceded an acknowledged commit

`pg_current_wal_lsn()` returned a global timestamp. A transaction's LSNs start at its timestamp or after its predecessor's, and each row takes two. A microsecond has 1,024 timestamps, so the LSNs never get far ahead.
But after a backward clock jump the hybrid clock only counts events. The LSNs then passed it, and a consumer that waited for the current LSN, as on the way back to PostgreSQL, could stop before the last commits.
Three of about 4,000 seeds of the backup scenario showed it. No release had it.

**A wrong guess.** The three seeds passed after an unrelated change to the checker, which let the consumers read for 130 ms longer, and nearly counted as its errors. The checker now stops them at the current LSN.

| Option | Verdict |
|---|---|
| The exact LSN | Only a reader of the whole log knows it |
| A fixed margin | A slot would reach it only once the wall clocks have caught up, which can take minutes |
| A margin, and always advance the clock | A polling client would push the clock ahead of a merely skewed cluster without bound |
| **A margin of the clock's lead, at most 10 ms. Above a lead of a second, advance the clock and pause for twice as long** | Synchronized clocks pay nothing |
