# `restart-llama` refused the socket of its own server

**Found by.** A model, as an independent tester, by reading.

**How it showed.** In a test, the script failed if the socket of the stopped server outlasted its lock.

**Cause.** An exiting process closes its files one by one, and the script probed the address once.

**Fix.** After it has stopped a server, it probes 100 times, 0.1 s apart.

**Test.** `TestExampleWaitsForTheSocketOfTheServerThatItHasStopped`.
