// Package rejoin simulates a mass rejoin on the production receiver.Core and
// source.Admission. It is a flow model: responses share each node's link and CPU, and
// the link into each region, fairly. Disks and the ramp-up of congestion control are
// not modeled, so its times compare designs and are no speed claim.
package rejoin

import (
	"fmt"
	"time"
)

// PeerServing says when receivers serve each other.
type PeerServing int

// The other policies replace the production rule from outside, to measure it.
const (
	ServeWithSpareCPU PeerServing = iota
	ServeNever
	ServeAlways
)

// Scenario describes a fleet, its outage and the faults during the rejoin.
type Scenario struct {
	Seed              uint64
	ReplicasPerRegion int
	// RejoiningCount replicas return at time zero, filling whole regions first.
	RejoiningCount int
	// Outage is how far behind they are. Sources keep ten minutes of log.
	Outage time.Duration
	// AbsentShare of them stay down instead.
	AbsentShare float64
	// StartSpread, if not zero, makes each return at a random time up to it.
	StartSpread time.Duration
	// ReplicasPerSite share a failure domain. Zero means one.
	ReplicasPerSite int
	// KeepsData makes them fetch each chunk as a difference from their own.
	KeepsData bool
	// CheckpointAge is the age of the newest checkpoint at time zero. The next
	// follows at CheckpointInterval, and each node writes it up to 15 s later.
	CheckpointAge, CheckpointInterval time.Duration
	ChunkCount                        int
	// ReplicaBytesPerSecond is the link rate in each direction. Voters have five times that.
	ReplicaBytesPerSecond float64
	// RegionBytesPerSecond, if not zero, is the rate of the one link into each region.
	RegionBytesPerSecond float64
	// CoreCount is each replica's CPU, in slow cores. Hosts differ from it by up to 30%.
	CoreCount float64
	// HasSteal instead gives the hosts equal CPUs, of which a hypervisor takes up to two thirds.
	HasSteal    bool
	PeerServing PeerServing

	// KillInterval, if not zero, kills the busiest replica that often, ten times,
	// and a voter with the first.
	KillInterval time.Duration
	// CrashInterval, if not zero, restarts a random receiver that often.
	CrashInterval time.Duration
	// CorruptShare of the current replicas send invalid data. SlowShare of them
	// have a hundredth of the configured link rate.
	CorruptShare, SlowShare float64
}

// NewReferenceScenario returns two of six regions of one-core hosts, emptied and 40 minutes behind,
// with a snapshot of 750 MB.
func NewReferenceScenario() Scenario {
	return Scenario{
		Seed: 1, ReplicasPerRegion: 150, RejoiningCount: 300, Outage: 40 * time.Minute,
		CheckpointAge: 40 * time.Second, CheckpointInterval: time.Minute, ChunkCount: 300,
		ReplicaBytesPerSecond: 25e6, CoreCount: 1,
	}
}

// Report is the outcome of a Scenario.
type Report struct {
	// Median and Last are the times until the surviving receivers were current.
	Median, Last time.Duration
	// MaxStarvedServed is the most that a receiver with over half of its CPU stolen served until it was current,
	// in the downloads of MaxServed.
	MaxStarvedServed float64
	// Floor is what the slowest receiver's link, its region's link or its CPU, with replay,
	// needs for one download. A download is the missing log, or the snapshot and
	// the log after it, whichever takes less time.
	Floor time.Duration
	// MaxServed is the most that a node served, and RegionCopies what entered each
	// rejoining region, both in such downloads.
	MaxServed, RegionCopies float64
	// VoterShare is the voters' part of all bytes served. VoterCopies is the same bytes, and SiteCopies
	// what entered each rejoining site, both divided by what a receiver fetched on average.
	VoterShare, VoterCopies, SiteCopies float64
	// IdleCores is the mean idle CPU of a receiver until it was current.
	IdleCores float64
	// SaturatedShare is the part of the current replicas' time with under a tenth of a core idle.
	SaturatedShare float64
	InstallCount   int
}

func (r Report) String() string {
	return fmt.Sprintf("last %.1f s (%.2fx floor), median %.1f s, max served %.2f, copies per region %.1f, voters "+
		"%.2f%% (%.2f copies), copies per site %.2f, idle cores %.2f, sources saturated %.2f%%, installs %d, "+
		"starved served %.2f",
		r.Last.Seconds(), float64(r.Last)/float64(r.Floor), r.Median.Seconds(), r.MaxServed, r.RegionCopies,
		100*r.VoterShare, r.VoterCopies, r.SiteCopies, r.IdleCores, 100*r.SaturatedShare, r.InstallCount,
		r.MaxStarvedServed)
}
