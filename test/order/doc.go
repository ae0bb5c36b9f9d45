// Package order tests the order of commands on real processes, under partitions,
// crashes, lost disks and skewed clocks. It uses only the command line, so it can
// test any rackswarm binary:
//
//	go test ./test/order -timeout 0 -run TestRandomHistories -binary PATH -duration 1h
//
// As root, each site is a network namespace. Otherwise all nodes share the
// loopback interface, and nothing is partitioned.
package order
