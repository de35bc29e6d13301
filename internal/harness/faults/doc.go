// Package faults injects faults into clusters of real processes under load, and checks what their
// clients saw.
//
// It treats the server as a black box: it uses only the epilog binary, its documented files and its
// client protocols. RunScenario starts a cluster in private network namespaces, runs one Scenario
// against the workload of package load, and gives the recorded history to package checker. A
// scenario that cannot run has not passed.
package faults
