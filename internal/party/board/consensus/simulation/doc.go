// Package simulation holds only tests. They run replicas of packages core and
// notary, and the witnesses' rule, on a fake clock, network, disk and application,
// with every chance drawn from one
// seed, and check the protocol's invariants after each event.
//
//	go test ./internal/party/board/consensus/simulation -run Random -seeds 100000
//	go test ./internal/party/board/consensus/simulation -run Random -first 4711 -seeds 1 -trace
//	go test ./internal/party/board/consensus/simulation -run Planted -planted
package simulation
