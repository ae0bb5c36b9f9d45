#!/usr/bin/env bash
# Searches log.pml exhaustively within several bounds, and requires that each mutation violates an assertion.
set -euo pipefail
model=$(realpath "$(dirname "$0")/log.pml")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Usage: check_model EXPECTED_ERROR_COUNT [DEFINE...]
check_model() {
	local expected_count=$1 output
	shift
	cd "$(mktemp -d -p "$work_directory")"
	spin "$@" -a "$model"
	gcc -O1 -w -DSAFETY -DNOREDUCE -DHC4 -DMEMLIM=3000 -o pan pan.c
	output=$(./pan -m100000 -w24 -n -E)
	echo "$*: $(grep -Eo 'errors: [0-9]+|[0-9.e+]+ states, stored' <<<"$output" | xargs)"
	if [[ $output != *"errors: $expected_count"* || $output == *"too small"* || $expected_count == 0 && $output == *"not completed"* ]]; then
		echo "$output" >&2
		return 1
	fi
}
export -f check_model
export model work_directory

xargs --max-lines=1 --max-procs=4 bash -e -c 'check_model "$@"' check_model <<'END'
0 -DPROCESS_COUNT=4 -DMAX_FOUNDINGS=1
0 -DMAX_FAULTS=1
0 -DMAX_FAULTS=2 -DMAX_CHANGES=0
0 -DMAX_FAULTS=2 -DMAX_FOUNDINGS=1 -DMAX_TERM=2 -DMAX_COMMANDS=2
0 -DMAX_CHANGES=0 -DMAX_FOUNDINGS=1 -DHAS_LATE_SNAPSHOTS
0 -DMAX_CHANGES=0 -DHAS_PLACEHOLDER
0 -DMAX_CHANGES=0 -DMAX_RETIREMENTS=1
0 -DMAX_FOUNDINGS=1 -DMAX_RETIREMENTS=1
1 -DACKNOWLEDGES_BEFORE_SYNC
1 -DAWAITS_NOBODY
1 -DCUSTODY_OUTLASTS_ID -DMAX_CHANGES=0 -DMAX_RETIREMENTS=1
1 -DIGNORES_RETURNED_MEMBERS -DPROCESS_COUNT=4 -DMAX_FOUNDINGS=1
1 -DIGNORES_RETURNED_TERM
1 -DINTACT_BEFORE_COMMIT
1 -DRETIRES_AS_INTACT -DMAX_CHANGES=0 -DMAX_RETIREMENTS=1
1 -DRETIRES_TO_ANY_FOLLOWER -DMAX_CHANGES=0 -DMAX_RETIREMENTS=1
1 -DTRUSTS_LOST
1 -DTRUSTS_PLACEHOLDERS -DMAX_CHANGES=0 -DHAS_PLACEHOLDER
1 -DTRUSTS_UNVERIFIED
1 -DVOTES_AFTER_RESTORE
1 -DWITHOUT_JOINT_QUORUM
END
