package roster

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/transport"
)

const (
	// instanceCallTimeout covers a round trip between any two sites.
	instanceCallTimeout = time.Second
	// cloneCheckDelay lets the transport report every session once more before a check.
	cloneCheckDelay = 5 * time.Second
	maxAddressCount = 4
)

// CloneDetector finds certificates that two running processes use. Sessions with
// one name at two addresses are no proof, since the node may have moved, so it
// asks both for the random ID that each process draws at its start.
type CloneDetector struct {
	// suspected signals a name with two addresses, or an alarm to confirm.
	suspected chan struct{}

	mutex sync.Mutex
	// addresses holds, by name, the sessions seen since the last check.
	addresses map[string][]netip.AddrPort
	alarms    []string
}

// NewCloneDetector returns a CloneDetector without sessions.
func NewCloneDetector() *CloneDetector {
	return &CloneDetector{suspected: make(chan struct{}, 1), addresses: map[string][]netip.AddrPort{}}
}

// VerdictQuery, as a request on transport.ChannelInstance, asks whether the responder is cut off. One that is answers
// CutOffVerdict in place of its instance ID.
const (
	VerdictQuery  = "?"
	CutOffVerdict = "cut off"
)

// ServeInstanceID answers the detectors of other nodes for the local node, called name, and their VerdictQuery.
func ServeInstanceID(endpoint *transport.Endpoint, name string, isCutOff func() bool) {
	instanceID := []byte(name + "/" + rand.Text())
	endpoint.HandleCalls(transport.ChannelInstance,
		func(_ context.Context, _ transport.Identity, request []byte) ([]byte, error) {
			if string(request) == VerdictQuery && isCutOff() {
				return []byte(CutOffVerdict), nil
			}
			return instanceID, nil
		})
}

// RecordSession notes an open session. Call it for each one every few seconds.
func (c *CloneDetector) RecordSession(identity transport.Identity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	known := c.addresses[identity.Name]
	if len(known) >= maxAddressCount || slices.Contains(known, identity.Address) {
		return
	}
	c.addresses[identity.Name] = append(known, identity.Address)
	if len(known) > 0 {
		syncutil.Notify(c.suspected)
	}
}

// Run checks the suspected names through endpoint until ctx ends.
func (c *CloneDetector) Run(ctx context.Context, endpoint *transport.Endpoint, logger *slog.Logger) error {
	for syncutil.Wait(ctx, c.suspected) && syncutil.Sleep(ctx, cloneCheckDelay) {
		alarms := c.findClones(ctx, endpoint)
		if len(alarms) > 0 {
			syncutil.Notify(c.suspected)
		}
		if len(alarms) > 0 && !slices.Equal(alarms, c.ListAlarms()) {
			logger.Warn(strings.Join(alarms, "; "))
		}
		c.mutex.Lock()
		c.alarms = alarms
		c.mutex.Unlock()
	}
	return nil
}

func (c *CloneDetector) findClones(ctx context.Context, endpoint *transport.Endpoint) (alarms []string) {
	c.mutex.Lock()
	addressesByName := c.addresses
	c.addresses = map[string][]netip.AddrPort{}
	c.mutex.Unlock()
	for name, addresses := range addressesByName {
		if len(addresses) < 2 {
			continue
		}
		if running := listInstances(ctx, endpoint, name, addresses); len(running) > 1 {
			alarms = append(alarms, fmt.Sprintf("cloned identity: %s runs at %v", name, running))
		}
	}
	slices.Sort(alarms)
	return alarms
}

// listInstances returns one address for each process that answers as name.
func listInstances(ctx context.Context, endpoint *transport.Endpoint, name string,
	addresses []netip.AddrPort,
) []netip.AddrPort {
	byInstanceID := map[string]netip.AddrPort{}
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, instanceCallTimeout)
		instanceID, err := endpoint.Call(callContext, address, transport.ChannelInstance, nil)
		cancel()
		if err == nil && strings.HasPrefix(string(instanceID), name+"/") {
			byInstanceID[string(instanceID)] = address
		}
	}
	return slices.SortedFunc(maps.Values(byInstanceID), netip.AddrPort.Compare)
}

// ListAlarms describes the clones that the last check found.
func (c *CloneDetector) ListAlarms() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.alarms)
}
