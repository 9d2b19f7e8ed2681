# A stream planned a swap under the constraints at the end of its block

## Symptom

An independent model tester found two forms. A block exchanged UNIQUE values in one statement and then dropped the constraint, and a subscriber that still had it stopped with 23505. A block that exchanged values, and only then added UNIQUE and a CHECK, got 0A000.

## Cause

`KeyExchanges` and `ChangeOrderer` knew only the table's last definition. So a dropped key had neither a temporary value nor an order, and a temporary value could violate a dropped NOT NULL or CHECK.

## Fix

`PublicationHistory` keeps the definition of each statement. The plan includes its dropped keys and its checks, and the events' positions give the order. A later key gets a temporary value only if one exists.

The first attempt changed only the gateway, and the reader then split the cycle of the later key into deletes and inserts. It now never splits an event.

## Cost

A block keeps a published table's earlier definitions until its end. A swap without any temporary key gets 0A000 even if the block drops the constraint afterwards. No format changes.

## Test

In `StreamEventTest`: `exchangeHasATemporaryKeyIfItsBlockDropsTheConstraint`, `updatesNeverRepeatAKeyThatTheirBlockDrops`, `temporaryKeySatisfiesAConstraintThatItsBlockDrops`, `exchangeNeedsNoTemporaryKeyForAConstraintThatItsBlockAddsLater` and `cycleOfALaterKeyKeepsTheOrderOfAnEarlierOne`.
