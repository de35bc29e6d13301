package follower

import (
	"net/http"
	"net/netip"
	"net/url"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/model/block"
)

// AssumeNearUpstream spares a test the dependence on the duration of its polls.
func (r *Runner) AssumeNearUpstream(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, known := range r.core.upstreams {
		known.nearName = name
	}
}

// SetCopyBudget replaces the budget by size bytes.
func (s *Source) SetCopyBudget(size int64) { s.copies.remainingSize = size }

func TestCopyBudgetHoldsInEachPeriod(t *testing.T) {
	const copyCount, periodCount = 16, 3
	limits, startedAt := newCopyLimits(), time.Now()
	var allowedCounts [periodCount]int
	for elapsed := time.Duration(0); elapsed < periodCount*copyBudgetPeriod; elapsed += time.Second {
		if limits.reserveBudget(startedAt.Add(elapsed), copyBudgetSize/copyCount) {
			allowedCounts[elapsed/copyBudgetPeriod]++
		}
	}
	if allowedCounts != [periodCount]int{copyCount, copyCount, copyCount} {
		t.Errorf("the periods allow %v copies, expected %d each", allowedCounts, copyCount)
	}
}

func TestOnlyAnUpstreamOnTheLANSuppliesCheckpoints(t *testing.T) {
	type poll struct {
		name      string
		roundTrip time.Duration
	}
	const fast, slow = maxCopyRoundTrip, maxCopyRoundTrip + 1
	// Nothing connects. No host has a subnet with 233.252.0.1, a multicast address for documentation.
	for name, c := range map[string]struct {
		host, resolved string
		proxy          *url.URL
		polls          []poll
		expected       bool
	}{
		"busy host":        {host: "127.0.0.1:1", polls: []poll{{"a", slow}, {"a", fast}, {"a", slow}}, expected: true},
		"resolved name":    {host: "a.invalid:1", resolved: "127.0.0.1", polls: []poll{{"a", fast}}, expected: true},
		"tunnel":           {host: "127.0.0.1:1", polls: []poll{{"a", slow}}},
		"moved balancer":   {host: "127.0.0.1:1", polls: []poll{{"a", fast}, {"b", slow}}},
		"another subnet":   {host: "233.252.0.1:1", polls: []poll{{"a", fast}}},
		"name beyond that": {host: "a.invalid:1", resolved: "233.252.0.1", polls: []poll{{"a", fast}}},
		"proxy":            {host: "127.0.0.1:1", proxy: &url.URL{Host: "proxy.invalid"}, polls: []poll{{"a", fast}}},
	} {
		r := NewRunner(Config{
			Upstreams: []*url.URL{{Scheme: "http", Host: c.host}}, Proxy: http.ProxyURL(c.proxy),
			Receiver: emptyReceiver{},
		})
		address, _ := netip.ParseAddr(c.resolved) // It is invalid for a host that needs no lookup.
		r.setAddresses(0, []netip.Addr{address}, nil)
		r.session = &Session{endpoint: r.endpoints[0]}
		for i, answered := range c.polls {
			askedAt := time.Duration(i+1) * time.Minute
			r.core.Tick(askedAt, Observation{})
			r.core.HandlePoll(askedAt+answered.roundTrip, r.endpoints[0].ID, askedAt, Status{Name: answered.name}, nil)
		}
		if actual := r.CanCopy(); actual != c.expected {
			t.Errorf("%s: CanCopy = %v, expected %v", name, actual, c.expected)
		}
	}
}

type emptyReceiver struct{ Receiver }

func (emptyReceiver) ContainsPosition(block.Position) bool { return false }
