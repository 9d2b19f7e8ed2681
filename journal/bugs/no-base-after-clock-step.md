# A backup took no base after a clock step

## Symptom

An independent model tester found it. A clock was a year ahead for one interval, and no base followed for a year.

## Cause

The base that the step made due had a time in the future, and its age was negative.

## Fix

A base is due by the distance of the wall clock in either direction, or by the measured time. Cost: a large step and its correction cause two bases.

## Test

`BackupClockTest.stepOfAllClocksExpiresNothingEarlyAndStopsNoBase`.
