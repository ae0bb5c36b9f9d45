# An origin whose reads hang delayed each rollout four times as long as the last

**Found by.** A model, as an independent tester.

**Symptom.** Full servers waited for the hung origin's reread before they asked a healthy one.

**Cause.** Each timeout lengthens the next one for that node, but the origins were still asked in the order of their answers.

**Fix.** An origin whose reread has timed out is asked last, after the other origins and the servers.

**Cost.** Each server still waits for one timeout. Until its restart, it then prefers a server's copy to that origin's.

**Test.** `TestEvictionAsksAnOriginLastOnceItsRereadHasTimedOut`.
