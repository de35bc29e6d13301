// Package clocksync estimates the offset between a host's clock and a reference
// host's clock from UDP round trips. All times count from the start of the run
// on the clock that took them.
package clocksync

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sort"
	"time"
)

const (
	// probeInterval costs the reference 1,000 packets/s in the largest fleet.
	probeInterval = time.Second
	// sampleInterval spans enough probes that one of them meets empty queues.
	sampleInterval = 30 * time.Second
	// A packet holds the prober's send time and the reference's time. Requests
	// are as long as replies, so the reference amplifies nothing.
	packetSize = 16
)

// Sample is the probe with the shortest round trip in one sampleInterval. The
// true offset at LocalTime is within RoundTrip/2 of Offset.
type Sample struct {
	LocalTime time.Duration `json:"local_time"`
	// Offset is the reference's time minus the local time.
	Offset    time.Duration `json:"offset"`
	RoundTrip time.Duration `json:"round_trip"`
}

// ServeTime answers probes with the time since start. It closes socket when ctx ends.
func ServeTime(ctx context.Context, socket net.PacketConn, start time.Time) {
	context.AfterFunc(ctx, func() { socket.Close() })
	packet := make([]byte, packetSize)
	for {
		size, sender, err := socket.ReadFrom(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if size == packetSize {
			binary.LittleEndian.PutUint64(packet[8:], uint64(time.Since(start)))
			_, _ = socket.WriteTo(packet, sender) // A failure is one more lost probe.
		}
	}
}

// CollectSamples probes the reference over connection until ctx ends, then closes it.
func CollectSamples(ctx context.Context, connection net.Conn, start time.Time) []Sample {
	go sendProbes(ctx, connection, start)
	var samples []Sample
	packet := make([]byte, packetSize)
	for {
		size, err := connection.Read(packet)
		if errors.Is(err, net.ErrClosed) {
			return samples
		}
		sentAt := time.Duration(binary.LittleEndian.Uint64(packet))
		roundTrip := time.Since(start) - sentAt
		if size != packetSize || roundTrip < 0 {
			continue
		}
		midpoint := sentAt + roundTrip/2
		offset := time.Duration(binary.LittleEndian.Uint64(packet[8:])) - midpoint
		sample := Sample{
			midpoint.Truncate(time.Millisecond), offset.Round(time.Microsecond), roundTrip.Round(time.Microsecond),
		}
		if last := len(samples) - 1; last < 0 || midpoint/sampleInterval > samples[last].LocalTime/sampleInterval {
			samples = append(samples, sample)
		} else if roundTrip < samples[last].RoundTrip {
			samples[last] = sample
		}
	}
}

func sendProbes(ctx context.Context, connection net.Conn, start time.Time) {
	defer connection.Close()
	packet := make([]byte, packetSize)
	for ticks := time.Tick(probeInterval); ; {
		binary.LittleEndian.PutUint64(packet, uint64(time.Since(start)))
		_, _ = connection.Write(packet) // A failure is one more lost probe.
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

// Estimate converts a host's times to the reference's. The zero Estimate is the identity.
type Estimate struct {
	// ErrorBound is half the longest round trip used. It holds even if the
	// whole delay is in one direction.
	ErrorBound time.Duration
	// Residual is the largest distance of a sample from a constant drift. It
	// indicates the error on a path with equal delay in both directions.
	Residual time.Duration
	// DriftPPM is the growth of the offset in microseconds per second.
	DriftPPM float64
	samples  []Sample // Ascending in LocalTime.
}

// NewEstimate interpolates between samples, except those that met a standing queue.
func NewEstimate(samples []Sample) Estimate {
	const maxQueueDelay = 2 * time.Millisecond
	var estimate Estimate
	if len(samples) == 0 {
		return estimate
	}
	roundTrips := make([]time.Duration, len(samples))
	for i, sample := range samples {
		roundTrips[i] = sample.RoundTrip
	}
	slices.Sort(roundTrips)
	for _, sample := range samples {
		if sample.RoundTrip <= roundTrips[(len(samples)-1)/2]+maxQueueDelay {
			estimate.samples = append(estimate.samples, sample)
			estimate.ErrorBound = max(estimate.ErrorBound, sample.RoundTrip/2)
		}
	}
	first, last := estimate.samples[0], estimate.samples[len(estimate.samples)-1]
	if last.LocalTime > first.LocalTime {
		estimate.DriftPPM = 1e6 * float64(last.Offset-first.Offset) / float64(last.LocalTime-first.LocalTime)
		for _, sample := range estimate.samples {
			estimate.Residual = max(estimate.Residual,
				(sample.Offset - interpolateOffset(first, last, sample.LocalTime)).Abs())
		}
	}
	return estimate
}

// ConvertTime returns the reference's time at localTime.
func (e Estimate) ConvertTime(localTime time.Duration) time.Duration {
	if len(e.samples) == 0 {
		return localTime
	}
	next := sort.Search(len(e.samples), func(i int) bool { return e.samples[i].LocalTime > localTime })
	if next == 0 || next == len(e.samples) {
		return localTime + e.samples[max(next-1, 0)].Offset
	}
	return localTime + interpolateOffset(e.samples[next-1], e.samples[next], localTime)
}

func interpolateOffset(before, after Sample, localTime time.Duration) time.Duration {
	fraction := float64(localTime-before.LocalTime) / float64(after.LocalTime-before.LocalTime)
	return before.Offset + time.Duration(fraction*float64(after.Offset-before.Offset))
}
