# The chart's test lost the output of a container

**Found by.** A model, from one failure under heavy load.

**How it showed.** In `TestChartDeliversReleaseToExamplePod` a container exited with 1, but its stderr lacked `403 Forbidden`.

**Cause.** From buildah's source, not from a second failure: with chroot isolation it relays a container's output in a goroutine, and exits without waiting for that. The last output of a short command can be lost, which also concerns every other command of the test.

**Fix.** The container writes to the test's own pipes, which it inherits as descriptors 8 and 9.

**Test.** `TestOutputOfAContainerDoesNotDependOnBuildah` compares the pipes.
