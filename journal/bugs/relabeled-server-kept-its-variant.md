# A relabeled server kept its variant, or ran no hook

**Found by.** A model, as an independent tester.

**How it showed.** A canary by label that lost the label kept the wrong variant. A server whose new variant had the same files ran no hook.

**Cause.** The staged release was no candidate any more, and the active one was older. The test for a release that the service already runs ignored the variant.

**Fix.** The canary release that a server runs stays a candidate while its variant is wrong. That test compares the variant.

**Cost.** None.

**Tests.** `TestRelabeledCanaryTakesItsVariantOfTheStagedRelease`, `TestOtherVariantWithEqualFilesRunsTheHook`.
