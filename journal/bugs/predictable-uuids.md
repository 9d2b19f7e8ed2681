# Two results of `gen_random_uuid()` predicted the next

**Found by** an independent model tester (queries).

**Symptom.** One session computed the UUID that another session then received. Applications use such UUIDs as tokens.

**Cause.** Each event loop had a `SplittableRandom`, whose output function can be inverted. SCRAM salts came from it too.

**Fix.** On real nodes the loop's only generator is now a buffered `SecureRandom`. A second, secure generator for chosen callers was
rejected: a table rewrite evaluates a default through another module, and every such path would have had to pick the right one. The
simulator still passes in its seeded generator.

**Cost.** One read of 4 kB from `SecureRandom` for every 512 values on a loop. Each written row draws at least one value.

**Test.** `NettyRuntimeTest.twoRandomValuesDoNotPredictTheNext` inverts the old output function. It failed with the old generator.
