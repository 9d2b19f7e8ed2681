# ON UPDATE CASCADE fires a BEFORE trigger too late

**Open.** An independent model tester found it, as a sibling of the late triggers of cascaded deletes.

## Cause

Inferred: the triggers of an action's rows fire after all actions and checks. A trigger that moves its row's children finds none, since they have followed the new key. Under NO ACTION the statement gets a false 23503.
`LateTriggerCheck` refuses the same case for deletes.

## Test

`CascadeTriggerOrderTest.beforeTriggerOfARekeyedRowMovesItsChildrenOrIsRefused` is expected to fail.
