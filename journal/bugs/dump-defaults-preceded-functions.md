# A dump did not restore if a domain's default called a function

## Symptom

An independent model tester found it. `CREATE DOMAIN` failed with 42883. A default that called a function with an overload that returns a record failed too.

## Cause

Domains preceded all functions, and tables preceded the functions that return records, which can then no longer overload one that a default calls.

## Fix

The defaults of domains, and those of columns that name such a function, are set after all functions.

## Test

`DumpTest.restoresDefaultsThatCallFunctions`.
