package roster

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"slices"

	"github.com/hulvane/epilog/internal/base/fsutil"
)

// AddressCacheFileName is the file in the data directory that holds the last result for each voter's host name, so
// that a restart during an outage of the name service does not lose it. It is not synced, and ignored if unreadable.
const AddressCacheFileName = "voter-addresses.json"

// loadAddressCache adds the saved results, each of which is due for a lookup.
func (r *Registry) loadAddressCache() {
	var results map[string][]netip.AddrPort
	if r.config.AddressCachePath == "" || fsutil.ReadJSON(r.config.AddressCachePath, &results) != nil {
		return
	}
	for address, resolved := range results {
		if len(resolved) > 0 {
			r.resolutions.Store(address, resolution{address: resolved[0], alternatives: resolved[1:]})
		}
	}
}

// saveAddressCache writes the file if its content changes. It must not be called concurrently.
func (r *Registry) saveAddressCache() {
	addresses := slices.Clone(*r.raftMembers.Load())
	for _, voter := range r.ListVoters() {
		addresses = append(addresses, voter.Address)
	}
	results := map[string][]netip.AddrPort{}
	for _, address := range addresses {
		stored, _ := r.resolutions.Load(address)
		if cached, _ := stored.(resolution); cached.address.IsValid() && cached.address.String() != address {
			results[address] = append([]netip.AddrPort{cached.address}, cached.alternatives...)
		}
	}
	content, err := json.Marshal(results)
	if err != nil || len(results) == 0 || r.config.AddressCachePath == "" || bytes.Equal(content, r.savedAddresses) {
		return
	}
	if os.WriteFile(r.config.AddressCachePath, content, 0o600) == nil { // The next round retries.
		r.savedAddresses = content
	}
}
