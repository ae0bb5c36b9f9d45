#!/usr/bin/env bash
# Measures the single-machine tables of docs/benchmarks.md. It needs root, 128 GB of
# memory and python3-libtorrent, and takes several hours.
#
# Usage: test/benchmark.sh [PATTERN [FLAG...]]
# PATTERN is a regular expression that selects cases. Each FLAG goes to `rackswarm-lab compare`,
# for example --baseline OLD_BINARY.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly pattern=${1:-}
readonly extra_flags=("${@:2}")
status=0

# measure_case runs the scenario and flags in its arguments with each of the comma-separated distributors.
measure_case() {
	local distributors=$1
	shift
	if [[ $* =~ $pattern ]]; then
		echo "== $*"
		bin/rackswarm-lab compare "$@" --binary bin/rackswarm --distributors "$distributors" --repeat 3 "${extra_flags[@]}" || status=1
	fi
}

CGO_ENABLED=0 go build -o bin/ ./cmd/...

for profile in wide long; do
	for scenario in "$profile" network/{origin-one-uplink,origin-two-uplinks,slow-ports} topology/origin-in-rack delta/light reuse/fix; do
		measure_case rackswarm,libtorrent-gateway "$scenario" --profile "$profile"
	done
	for scenario in network/{sole-holder,star-leaf,rate-change,stalled-agents} topology/{chain,ring} \
		delta/{heavy,continued,retrained,fp16,fp32,int8} reuse/bf16; do
		measure_case rackswarm "$scenario" --profile "$profile"
	done
done
for scenario in thousand full-rate network/{remote-rack,remote-server,slow-uplinks} topology/{uneven-racks,rack-pool} delta/{rack-pool,full-rate}; do
	measure_case rackswarm "$scenario"
done
exit "$status"
