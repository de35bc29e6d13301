// Package rejoin simulates a mass rejoin on the production catchup.Core. The
// network is a flow model with fair sharing of each node's link. CPU, disk and
// congestion-control ramp-up are not modeled, so its times are no speed claim.
package rejoin

import (
	"fmt"
	"time"
)

// Scenario describes a fleet, its outage and the faults during the rejoin.
type Scenario struct {
	Seed              uint64
	ReplicasPerRegion int
	// RejoiningCount replicas return at time zero, filling whole regions first.
	RejoiningCount int
	// Outage is how far behind they are. Sources keep ten minutes of log.
	Outage time.Duration
	// CheckpointAge is the age of the newest checkpoint at time zero. The next
	// follows at CheckpointInterval, and each node writes it up to 30 s later.
	CheckpointAge, CheckpointInterval time.Duration
	ChunkCount                        int
	// ReplicaBytesPerSecond is the link rate in each direction. Voters have five times that.
	ReplicaBytesPerSecond float64

	// KillInterval, if not zero, kills the busiest source that often, ten times,
	// and a voter with the first.
	KillInterval time.Duration
	// CrashInterval, if not zero, restarts a random receiver that often.
	CrashInterval time.Duration
	// CorruptShare of the current replicas send invalid data. SlowShare of them
	// have a hundredth of the configured link rate.
	CorruptShare, SlowShare float64

	// These remove one mechanism each, from outside the Core, to measure it.
	WithoutAdmission, WithoutPeerServing, WithoutReplicaSources, WithoutRegions bool
}

// NewReferenceScenario returns two of six regions, 40 minutes behind, with a
// snapshot of 3 GB that compresses to 1 GB.
func NewReferenceScenario() Scenario {
	return Scenario{
		Seed: 1, ReplicasPerRegion: 150, RejoiningCount: 300, Outage: 40 * time.Minute,
		CheckpointAge: 5 * time.Minute, CheckpointInterval: 10 * time.Minute, ChunkCount: 1000,
		ReplicaBytesPerSecond: 25e6,
	}
}

// Report is the outcome of a Scenario.
type Report struct {
	// Median and Last are the times until the surviving receivers were current.
	Median, Last time.Duration
	// Floor is one download at the raw link rate: the missing log, or the snapshot
	// and the log after it, whichever is smaller.
	Floor time.Duration
	// MaxServed is the most that a node served, and RegionCopies what entered each
	// rejoining region, both in such downloads.
	MaxServed, RegionCopies float64
	// VoterShare is the voters' part of all bytes served.
	VoterShare float64
	// MaxQueue is the longest backlog on any uplink, in seconds of its link rate.
	MaxQueue     time.Duration
	InstallCount int
}

func (r Report) String() string {
	return fmt.Sprintf("last %.1f s (%.2fx floor), median %.1f s, max served %.2f, copies per region %.1f, voters "+
		"%.2f%%, max queue %.2f s, installs %d",
		r.Last.Seconds(), float64(r.Last)/float64(r.Floor), r.Median.Seconds(), r.MaxServed, r.RegionCopies,
		100*r.VoterShare, r.MaxQueue.Seconds(), r.InstallCount)
}
