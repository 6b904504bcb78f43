// Package simulation holds only tests. They run replicas of packages core and
// notary, and the witnesses' rule, on a fake clock, network, disk and application.
// All randomness comes from one seed, and the protocol's invariants are checked after
// each event. Traces give replicas and witnesses by their indexes, which count from 0.
//
//	go test ./internal/party/board/consensus/simulation -run Random -seeds 100000
//	go test ./internal/party/board/consensus/simulation -run Random -seeds 100000 -liar
//	go test ./internal/party/board/consensus/simulation -run Random -first 4711 -seeds 1 -args -trace
//	go test ./internal/party/board/consensus/simulation -run Planted -planted
package simulation
