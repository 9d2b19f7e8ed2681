# One message of a permitted size ended a 512 MB node

**Found by** an independent model tester (clients and connectors).

**Symptom.** An array of 3,000,000 ids, a literal of 33 MB with one `€`, 32 MB of invalid text for an integer, and a CSV line of 8,000,000 fields each did it.

**Cause.** Each was expanded or copied several times before any limit applied.

**Fix.** Array elements are converted as they are read, up to 64 MiB. A constant is copied once, and an oversized row is refused before it is encoded. An input error quotes about 1,024 characters. COPY keeps only the fields that it expects.

**Cost.** A new limit on array input.

**Tests.** `ValueMemoryTest.refusesValueThatExpandsBeyondItsLimit`, `refusesAnOversizedRowBeforeEncodingIt` and `errorQuotesOnlyTheStartOfALongValue` failed before the fix. The copies of a constant and the extra fields were checked only on a real node.
