# One large CopyData message with arrays ended a node

**Found by** an independent model tester (clients and connectors).

**Symptom.** 256 lines with 30,000 array elements each, in one message of 22 MB, halted nodes of 512 MB and 1 GB with status 3. In messages of 64 kB they got 54000.

**Cause.** A batch converted up to 256 lines, whose size was counted only when they were inserted.

**Fix.** A batch ends with the line that reaches 1 MiB. One line with many large arrays is refused at the field that takes it beyond a limit, which exceeds that of a transaction.

**Cost.** One size estimate for each field.

**Tests.** `ValueMemoryTest.copyInsertsWideLinesBeforeItConvertsTheRestOfTheirMessage` and `copyRefusesAnOversizedLineBeforeItsLastField`.
