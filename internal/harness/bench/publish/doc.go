// Package publish times large publications and bursts of writes, beside the rated load.
//
// A publication is timed as its user sees it: the real "epilog apply --wait" runs as a process,
// from its start to its exit. Unlike the windows of a plan, a case starts when the previous one
// has ended, so one run suits builds whose speeds differ by a factor of fifty.
//
// Every host calls RunHost, which starts its nodes and records when each replica first serves each
// index. The writer's host also runs the cases. BuildReport merges the hosts' records.
package publish
