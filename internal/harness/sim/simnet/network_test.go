package simnet

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// runPath sends 10,000 packets of 1,000 link bytes from us-east to singapore, one
// each millisecond, and returns the arrival times.
func runPath(configure func(network *Network, from, to *Host)) (arrivals []time.Duration) {
	network := NewNetwork(1)
	from := network.AddHost(netip.MustParseAddrPort("10.0.0.1:1"), USEast, ReplicaLinkRate)
	to := network.AddHost(netip.MustParseAddrPort("10.0.0.2:1"), Singapore, ReplicaLinkRate)
	to.Receive = func(*Host, []byte) { arrivals = append(arrivals, network.Now()) }
	configure(network, from, to)
	for range 10_000 {
		from.Send(to.Address, make([]byte, 1000-PacketOverhead))
		network.RunFor(time.Millisecond)
	}
	network.RunFor(time.Second)
	return arrivals
}

func TestConditionsSetDeliveredCount(t *testing.T) {
	tests := []struct {
		name             string
		configure        func(network *Network, from, to *Host)
		minimum, maximum int
	}{
		{"clean", func(*Network, *Host, *Host) {}, 10_000, 10_000},
		{"loss", func(n *Network, _, _ *Host) { n.Conditions.Loss = 0.05 }, 9400, 9600},
		{"duplication", func(n *Network, _, _ *Host) { n.Conditions.Duplication = 0.05 }, 10_400, 10_600},
		{"bursts", func(n *Network, _, _ *Host) {
			n.Conditions = Conditions{BurstLoss: 0.2, BurstDuration: 10 * time.Millisecond}
		}, 7500, 8500},
		{"slow uplink", func(_ *Network, from, _ *Host) { from.LinkRate = 500_000 }, 5000, 5050},
		{"slow downlink", func(_ *Network, _, to *Host) { to.LinkRate = 500_000 }, 5000, 5050},
		{
			"partition",
			func(n *Network, from, _ *Host) { n.IsBlocked = func(sender, _ *Host) bool { return sender == from } }, 0,
			0,
		},
		{
			"pause overflows the socket", func(_ *Network, _, to *Host) { to.Pause(10500 * time.Millisecond) }, 4400,
			4500,
		},
	}
	for _, test := range tests {
		if count := len(runPath(test.configure)); count < test.minimum || count > test.maximum {
			t.Errorf("%s: %d packets arrived, expected %d to %d", test.name, count, test.minimum, test.maximum)
		}
	}
}

func TestDelayIsPropagationPlusSerialization(t *testing.T) {
	actual, expected := runPath(func(*Network, *Host, *Host) {})[0], 110*time.Millisecond+40*time.Microsecond
	if actual != expected {
		t.Errorf("first arrival at %v, expected %v", actual, expected)
	}
}

func TestSameSeedGivesSameRun(t *testing.T) {
	configure := func(n *Network, _, _ *Host) {
		n.Conditions = Conditions{Loss: 0.1, Duplication: 0.1, Reordering: 0.1, Jitter: 5 * time.Millisecond}
	}
	if !slices.Equal(runPath(configure), runPath(configure)) {
		t.Error("two runs with one seed have different arrival times")
	}
}
