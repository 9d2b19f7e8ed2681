# Planning a join with a long list blocked its event loop, and nested joins were refused

**Found by** an independent model tester of the planner.

**Symptom.** Ten tables joined on a tenant column, with `IN` of 40,000 values, took 90 s to plan, despite `statement_timeout`. Sixteen tables in
nested outer joins gave 54001.

**Cause.** The list was copied to each table, and each of 450 candidate joins traversed all copies. The only bound counted candidates, and threw.

**Options.** Yielding during planning needs the planner to be resumable. Testing the timeout would leave the default, which is none.

**Fix.** A candidate counts by the size of its conditions. When the budget is used up, the remaining tables are joined in their written order, connected ones
first, so planning always ends with a plan. The copies of one condition may have 20,000 nodes in all.

**Cost.** A very large statement can get a worse plan. Planning is bounded, but still cannot be cancelled. The tester's statement now answers within its 2 s timeout.

**Test.** `PlanningBudgetTest`.
