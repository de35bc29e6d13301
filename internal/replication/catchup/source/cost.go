package source

const (
	// minBytesPerCoreSecond is half of what a slow core sends. It applies until a host has measured more.
	minBytesPerCoreSecond = 7 << 20
	// costSampleWeight averages the cost over about a second of sending.
	costSampleWeight = 0.25
	// minBusyCores is the resolution of a sample, and bounds the effect of one that was taken before the sending began.
	minBusyCores = 0.1
	// Sending below minMeasuredBytesPerSecond takes too little of any core to be measured.
	minMeasuredBytesPerSecond = 1 << 20
)

// costMeter measures how many bytes a core of this host sends in a second. Hosts differ by a factor of 20 in that.
//
// It attributes all of the host's busy time to sending, so the result is a lower bound. A rate that is raised
// by it therefore approaches the spare capacity from below. The bound tightens as sending takes more of that time,
// and is kept between transfers.
type costMeter struct{ bytesPerSecond, busyCores float64 }

func (m *costMeter) addSample(bytesPerSecond, busyCores float64) {
	if bytesPerSecond >= minMeasuredBytesPerSecond && busyCores >= 0 {
		m.bytesPerSecond += costSampleWeight * (bytesPerSecond - m.bytesPerSecond)
		m.busyCores += costSampleWeight * (busyCores - m.busyCores)
	}
}

func (m *costMeter) getBytesPerCoreSecond() float64 {
	return max(m.bytesPerSecond/max(m.busyCores, minBusyCores), minBytesPerCoreSecond)
}
