// Package stages drives a rollout through its stages, for `epilog apply --stages`.
//
// The Driver holds no state that the cluster needs. The leader aborts a rollout at its deadline, and the Driver only
// keeps that deadline a short time ahead. So a Driver that dies or is cut off leaves no site on an unchecked version.
//
// All I/O goes through Driver.Cluster and Driver.RunCheck, so tests run the Driver in virtual time.
package stages
