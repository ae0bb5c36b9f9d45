#!/usr/bin/env bash
# Measures the single-machine lab tables of docs/benchmarks.md. It needs root, 128 GB of
# memory, nftables and python3-libtorrent, and takes several hours.
#
# Usage: test/benchmark.sh [PATTERN [FLAG...]]
# PATTERN is a regular expression that selects cases. Each FLAG goes to `rackswarm-lab compare`,
# for example --baseline OLD_BINARY.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly pattern=${1:-}
readonly extra_flags=("${@:2}")
readonly service_metrics=stream_added_p99_ms,upload_slowdown,spare_floors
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

# Idle links.
readonly half_long=(--profile long --size 500MB --uplink-rate 100Mbit)
measure_case rackswarm wide
measure_case rackswarm long --size 500MB
for scenario in long network/origin-one-uplink; do
	measure_case rackswarm,libtorrent-gateway "$scenario" "${half_long[@]}"
done
for scenario in delta/{light,staged,staged-missing}; do
	measure_case rackswarm "$scenario" --size 50MB --uplink-rate 10Mbit
done
for scenario in delta/{light,retrained}; do
	measure_case rackswarm "$scenario" --profile long
done

# Fast links.
for scenario in fast-server fast-racks delta/{fast,sparse-fast} faults/fast-racks-killed; do
	measure_case rackswarm "$scenario"
done
measure_case rackswarm,http fast-racks --uplink-rate 25Gbit

# Faults and topologies.
for scenario in wide faults/{scheduler-killed,scheduler-paused,site-link-cut,rack-killed,trackers-down,combined} \
	topology/{chain,uneven-chain,origin-in-rack} network/{origin-one-uplink,star-leaf,stalled-agents}; do
	measure_case rackswarm "$scenario" --servers-per-rack 4 --size 60MB
done

# Beside a service's traffic.
readonly one_site=(--size 500MB --set topology.sites=1)
for queue in 5ms 30ms 100ms; do
	measure_case rackswarm,libtorrent-utp service/peak "${one_site[@]}" --queue "$queue" --metrics "$service_metrics"
done
for scenario in service/{heavy,outbound,surge}; do
	measure_case rackswarm "$scenario" "${one_site[@]}" --metrics "$service_metrics"
done
measure_case rackswarm service/site-link --size 500MB --metrics "$service_metrics"

# Impaired paths.
readonly two_sites=(--size 500MB --uplink-rate 100Mbit --set topology.sites=2 --site-round-trip 40ms)
for scenario in network/{connection-policer,host-pair-policer} service/greedy; do
	measure_case rackswarm "$scenario" "${one_site[@]}"
done
for scenario in long network/{light-loss,heavy-loss}; do
	measure_case rackswarm "$scenario" "${two_sites[@]}"
done
measure_case rackswarm network/late-sites --size 300MB --uplink-rate 50Mbit

# Cases of journal/second-version-runs.md, and targets without a current figure.
for scenario in network/{origin-two-uplinks,slow-ports} reuse/fix; do
	measure_case rackswarm,libtorrent-gateway "$scenario" "${half_long[@]}"
done
for scenario in network/{sole-holder,rate-change} topology/ring delta/{heavy,continued,fp16,fp32,int8} reuse/bf16; do
	measure_case rackswarm "$scenario" --profile long
done
for scenario in thousand full-rate network/{remote-rack,remote-server,slow-uplinks} topology/{uneven-racks,rack-pool} delta/{rack-pool,full-rate,lora}; do
	measure_case rackswarm "$scenario"
done
exit "$status"
