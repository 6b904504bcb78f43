// Package closingmodel holds only tests. They run election.Timetable in a model of nodes and members, under
// random outages, floods, crowds, liars and wrong clocks. The model has no cryptography and no consensus: its log
// is one list, which grows while a majority of the replicas are up. journal/closing/closing-rule.md gives its results.
package closingmodel
