package simnet

import "time"

// Region is a region of the reference benchmark.
type Region int

// The regions.
const (
	USEast Region = iota
	USWest
	Europe
	SouthAmerica
	Japan
	Singapore
	RegionCount = 6
)

// The link rates of the reference benchmark, in bytes per second.
const (
	ReplicaLinkRate = 200_000_000 / 8
	VoterLinkRate   = 1_000_000_000 / 8
)

// VoterRegions has the region of each voter of the reference benchmark.
var VoterRegions = [...]Region{USEast, USEast, USWest, USWest, Europe}

// RegionNames is indexed by Region.
var RegionNames = [RegionCount]string{"us-east", "us-west", "europe", "south-america", "japan", "singapore"}

var roundTripMilliseconds = [RegionCount][RegionCount]int{
	{20, 60, 80, 120, 160, 220},
	{60, 20, 140, 180, 100, 170},
	{80, 140, 20, 190, 220, 160},
	{120, 180, 190, 20, 260, 320},
	{160, 100, 220, 260, 20, 70},
	{220, 170, 160, 320, 70, 20},
}

func (r Region) String() string { return RegionNames[r] }

// RoundTrip returns the round trip between hosts in two regions.
func RoundTrip(a, b Region) time.Duration {
	return time.Duration(roundTripMilliseconds[a][b]) * time.Millisecond
}
