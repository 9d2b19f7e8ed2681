# JDBC's CallableStatement got a false 42883

**Found by** an independent model tester of drivers.

**Symptom.** `{? = call f(?)}` reported that `f(void, bigint)` does not exist.

**Cause.** pgjdbc declares each output as a parameter of the type `void`, and PostgreSQL omits such arguments.

**Fix.** `ClauseBinder` omits them before it resolves any call.

**Test.** `DescribeTest.parameterOfTheTypeVoidIsNoArgument`.
