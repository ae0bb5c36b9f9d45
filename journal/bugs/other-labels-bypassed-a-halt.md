# A restart with other labels bypassed a halt

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A server that had activated one variant activated another while the plan was halted by that variant's failure, or outside its step. Four relabeled servers of a rack all ran a failing variant, where two should halt it. A crash during the hook was forgotten, so the plan succeeded. Under a rollback, neither a cordon nor a pause delayed the other variant.

**Cause.** The controller never blocked a server whose entry showed a finished activation, and ignored the fault of a report without a position. The agent cleared its fault at every switch. A rollback was exempt from cordons and pauses even after its activation.

**Fix.** A report of a wrong variant is subject to halts and steps, and its fault counts. The agent keeps the fault over a switch at the same position, and withholds that switch under a cordon or a pause.

**Cost and limits.** Such a server stays unready until the halt, step, cordon or pause ends. A failed health check of files for other labels is no fault, since it would roll back a good release.

**Tests.** The new tests of `rollout/wrong_variant_test.go` and `activationstate/variant_test.go`, such as `TestHaltWithholdsAnotherVariant`, failed before the fix.
