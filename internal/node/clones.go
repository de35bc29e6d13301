package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/transport"
)

// instanceCallTimeout covers a round trip between any two sites.
const instanceCallTimeout = time.Second

// cloneDetector finds certificates that two running processes use. Sessions with
// one name at two addresses are no proof, since the node may have moved, so it
// asks both for the random ID that each process draws at its start.
type cloneDetector struct {
	mutex sync.Mutex
	// addresses holds, by name, the sessions seen since the last check.
	addresses map[string][]netip.AddrPort
	alarms    []string
}

func (c *cloneDetector) serveInstanceID(endpoint *transport.Endpoint, name string) {
	instanceID := []byte(name + "/" + rand.Text())
	endpoint.HandleCalls(transport.ChannelInstance, func(context.Context, transport.Identity, []byte) ([]byte, error) {
		return instanceID, nil
	})
}

func (c *cloneDetector) noteSession(identity transport.Identity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.addresses == nil {
		c.addresses = map[string][]netip.AddrPort{}
	}
	const maxAddressCount = 4
	if known := c.addresses[identity.Name]; len(known) < maxAddressCount && !slices.Contains(known, identity.Address) {
		c.addresses[identity.Name] = append(known, identity.Address)
	}
}

// checkSessions replaces the alarms, and returns them as an error.
func (c *cloneDetector) checkSessions(ctx context.Context, endpoint *transport.Endpoint) error {
	c.mutex.Lock()
	addressesByName := c.addresses
	c.addresses = nil
	c.mutex.Unlock()

	var alarms []string
	for name, addresses := range addressesByName {
		if len(addresses) < 2 {
			continue
		}
		if running := listInstances(ctx, endpoint, name, addresses); len(running) > 1 {
			alarms = append(alarms, fmt.Sprintf("cloned identity: %s runs at %v", name, running))
		}
	}
	slices.Sort(alarms)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.alarms = alarms; len(alarms) > 0 {
		return errors.New(strings.Join(alarms, "; "))
	}
	return nil
}

// listInstances returns one address for each process that answers as name.
func listInstances(ctx context.Context, endpoint *transport.Endpoint, name string, addresses []netip.AddrPort) []netip.AddrPort {
	byInstanceID := map[string]netip.AddrPort{}
	for _, address := range addresses {
		callContext, cancel := context.WithTimeout(ctx, instanceCallTimeout)
		instanceID, err := endpoint.Call(callContext, address, transport.ChannelInstance, nil)
		if cancel(); err == nil && strings.HasPrefix(string(instanceID), name+"/") {
			byInstanceID[string(instanceID)] = address
		}
	}
	return slices.SortedFunc(maps.Values(byInstanceID), netip.AddrPort.Compare)
}

func (c *cloneDetector) listAlarms() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.alarms)
}
