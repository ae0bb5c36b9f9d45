# A refused publication reported an unknown outcome

**Found by.** A model.

**How it showed.** After a recovery that under half of the servers had stored, `publish` was [refused](replaced-key-changes-cut-off-site.md). It reported the outcome `unknown`, although nothing was changed.

**Cause.** The command treated every failed submission as unknown, also that of its reservation.

**Fix.** A failure to submit a provisional record is `failed`. No record that publishes the release has been signed by then, so that is certain whatever the trackers did.

**Rejected.** On paper: another HTTP status for the refusal. One tracker's refusal does not prove that no other has committed the record.

**Cost.** A reservation that is committed after all stays until its lease lapses, as after any other failure without trackers.

**Test.** `TestPublicationRefusedAfterAMinorityRecoveryReportsNoChange`.
