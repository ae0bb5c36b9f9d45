# The reproductions after the redesign

Earlier testers, which were models, left about 370 scripts that each reproduce a bug with real processes. All were run again after the redesign of the log, the controller, retention and recovery.
Each failure was compared with `c0ddc4a6`. The names below are those of the scripts, which are not in the repository.

| Of 373 cases in the last run | Count |
|---|---|
| Pass unchanged | 338 |
| Failed once, and passed in later runs: five that depend on the load, and `tracker_with_large_record_does_not_rejoin`, whose failure preceded the last changes to the log | 6 |
| Demand a removed behavior | 12 |
| Pass with a changed setup | 9 |
| Fail as known issues | 7 |
| Failed, and passes on idle cores after a later fix | 1 |

## Bugs that they found

| Script | Bug | Test |
|---|---|---|
| `read_only_disk_with_bad_sector_stops_agent` | A voter with a read-only disk exited at its start. | `TestVoterStartsOnAReadOnlyDisk` |
| `exiting_ephemeral_servers_pass_bad_release_on`, `tolerated_crash_reports_halt`, `tolerated_crash_blocks_rack`, `retry_wait_reports_ended_halt`, `upgrade_from_first_version_ends_halt` | Regressions of the controller | See [evidence.md](evidence.md) |
| `row19_releases_omits_commands`, `restored_canary_loads_older_release`, `restored_server_reverts_to_failed_release` | A voter that stopped cleanly did not wait for its replacement. | See [durable-log.md](durable-log.md) |
| `ephemeral_restart_prolongs_report` | An open one of `c0ddc4a6` | `TestRestartOfAnEphemeralServerDoesNotProlongTheReportOfAStagedRelease` |
| `channel_activation_is_quadratic` | The same: 7,260 directory syncs for 120 channels, now 120 | `TestActivationSyncsTheSymlinkOfAnotherChannelOnlyOnceInEachProcess` |
| `page_cache_grows_with_channels` | The same: 768 MiB stayed cached, now 127 | `TestReleasesShareOneBoundOfThePageCache` |
| `many_files_exceed_agent_memory` | The same: 427 MiB, now 355 | None; it takes three minutes |

## Scripts that demand a removed behavior

Each test that was written as a replacement, and each changed setup below, was checked by a model other than its author.

| Script | It demands that | Replacement |
|---|---|---|
| `clean_exit_behind_follower_rolls_back_plan` | A step passes without a server that was stopped during its bake | `TestServerThatIsStoppedDuringItsBakeDelaysTheStepAndFailsNoPlan` |
| `crash_in_hook_is_lost_with_disk` | A killed agent is a crash | `TestCrashDuringAHookFailsThePlanAlthoughTheServerReturnsEmpty`, with a new boot ID |
| `failed_revert_ignores_good_release_on_disk` | A revert tries a second fallback | `TestServerWhoseFallbackFailsTooWaitsForARollback` |
| `default_blocks_good_release`, three of its cases | `--wait` omits a dead server; a failed hook fails no plan; hooks run without a tracker | `TestDeadServerDelaysOnlyTheWaitForItself`, `TestBrokenServerHaltsOnlyAPlanThatToleratesNoFailure`, `TestGrantsWaitForTheSoleTrackerAndResumeWithoutACommand` |
| `recovery_ends_confirmed_cordon_and_cap` | A recovery merges a discarded cordon and cap | `TestRecoveryKeepsEachSettingOfOneHistoryAndListsThoseOfTheOther` |
| `row14_recovery_undoes_commands` | An unfinished rollout is not halted after a recovery. Its other four commands stay in effect. | That test, and `TestRecoveryHaltsAnUnfinishedPlanUntilClearHalt` |
| `old_agent_exceeds_rack_limit` | Old agents run beside new trackers | `TestNodeAndCommandOfAReleasedVersionAreRefused` |
| `wait_omits_server_of_cut_off_tracker` | `--wait` awaits a server that no majority has heard of, which `c0ddc4a6` did not do either. Such a server has not joined, and switches to nothing. | `TestWaitAwaitsAServerWhoseOnlyTrackerIsCutOffAfterItsFirstSwitch`, `TestWaitNamesTheCutOffTrackerOfANewServer` |
| `c10_restarted_site_never_activates` | A site switches without a majority, which `c0ddc4a6` did not do either | `TestSwitchesWaitWithoutAMajority` |
| `c18_lapsed_upload_is_deleted` | A lapsed upload outlasts a full disk. It is cache, as in `c0ddc4a6`. | `TestReserveRecoveryOfGeneratedStatesDeletesOnlyNecessaryCache`, `TestUploadLapsesUnlessItsPublisherRuns` |

## Scripts whose setup is no longer possible

Each passes with the change in its row, and its check unchanged.

| Script | Change | Test of the same rule |
|---|---|---|
| `upgrade_keeps_fleet_state` | It runs no command of the old version. | `TestPlanCordonAndAuditLogOfAReleasedVersionOutlastTheUpgrade` |
| `lost_failure_events_have_no_gap` | `trackers recover` follows the loss of two of three disks. | `TestEventsListRolloutsAndTheGapAfterTheLossOfEveryLog` |
| `emptied_tracker_trusts_a_node_without_peers` | The server that loses its disk with the tracker is no voter. | `TestLossOfTheTrackerAndItsOriginNeedsOneRecovery` |
| `interrupted_rotation_leaves_no_valid_key` | One of the two voters that were cut off returns. | `TestRepeatedRotationWithoutAQuorumLeavesAValidKey` |
| `lost_unknown_command_forks_the_fleet` | The one reachable server is no voter. The rollback is then refused instead of `unknown`, so only the test covers that. | `TestCommandWithoutEffectEndsAnEarlierOneOfUnknownOutcome` |
| `publisher_evicts_other_channel` | Its server has `--retain-releases 2`. | `TestPublisherEvictsNoReleaseOfAnotherChannel` |
| `emptied_canary_waits_without_reason` | The other servers' copies of the canary release are deleted, and the emptied server is no voter. | `TestEmptiedCanaryWaitsForAnAbsentHolderOfItsRelease` |
| `read_ignores_slow_tracker_of_other_fleet` | `trackers init` forms the fleets, as `c0ddc4a6` needs too. | `TestCommandWithTheTrackersOfTwoFleetsIsRefused` |
| `streamed_fix_copies_unchanged_files` | Its server has `--sharing-threshold`, as `c0ddc4a6` needs too. | `TestFixOfALargeReleaseCostsNoServerItsSize` |

## Scripts that still fail

These fail with `c0ddc4a6` too, and are known issues of the README: `bit_rot_is_readable`, `rotted_byte_is_readable_under_current`, `late_failure_reaches_every_server`, `emptied_tracker_joins_other_fleet`,
`default_publish_succeeds_with_one_machine`, `split_rack_exceeds_ingress_cap` and `read_error_of_one_file_downloads_it_again`.

`c32_false_fork_after_many_commands` takes over 20 minutes, and was not run to its end.

## Scripts that depend on the load

Unless a row says otherwise, the runs shared saturated cores and one disk with other work.

| Script | What was seen |
|---|---|
| `many_channels_stall_new_servers` | It failed in every run, also with `c0ddc4a6`, and on 8 idle cores too. That was [a bug](bugs/many-downloads-saturated-the-reconciler.md). It has passed on those cores since the fix. |
| `lost_index_is_never_rewritten` | It failed in 2 of 6 runs, and in 1 of 4 with `c0ddc4a6`. Each failure had one read of the release, where the bug reads it for every publication. |
| `verify_forgets_cordoned_release`, `held_digest_limit` | Each has over 500 commands, and ran out of time once. A command took as long as with `c0ddc4a6`: medians of 0.21 to 0.24 s against 0.24 s, under the same load. |
| `repeated_publish_loses_its_rank` | It failed in 1 of 4 runs, whose commands took over 10 s. It gives each one second to obtain its rank. |
| `rollback_refused_after_plan_rollback` | Once, a server's switch took over 40 s. 240 further publications did not reproduce that. The disk is ext4 without a journal, so the probable cause is the [`syncfs`](symlink-durability.md) behind other writers. |
