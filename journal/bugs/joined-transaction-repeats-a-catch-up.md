# A catch-up within a joined transaction can be applied twice

**Open.** An independent model tester reproduced it with a PostgreSQL subscriber whose workers restarted while a copied table caught up, beside a cascade and a reused key.

## Cause

Inferred: the table's slot sends the range as separate transactions, and its origin advances into that range. After the restart the catch-up ends at that origin, and the main slot sends the whole range again, as one transaction.
Keepalives that start at the confirmed LSN may have exposed it. That change stays, since it ends a silent loss that needs no joined transaction.

## Test

None yet. It needs a subscriber whose apply worker is paused.
