# Other files from a registry inherited the rank of a killed attempt

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A tag was pushed again with a changed file of equal size, and published under the name of a killed attempt. A publication that had started earlier then replaced it.

**Cause.** The hash of the file versions omitted the digests, and a hub, registry or web server gives no other version.

**Fix.** It includes them.

**Cost.** None.

**Tests.** `TestFileVersionsOfAHubDependOnTheContent`.
