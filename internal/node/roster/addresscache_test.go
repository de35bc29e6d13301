package roster

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestVoterAddressesSurviveARestartWhileLookupsFail(t *testing.T) {
	first, _ := newRegistry(t, "192.0.2.1:1", nil)
	config, voterAddress := first.config, first.GetLeader().Address
	config.AddressCachePath = filepath.Join(t.TempDir(), AddressCacheFileName)
	restartWithRecord := func(record string) netip.AddrPort {
		config.Resolve = resolveFrom(map[string]string{voterAddress: record})
		registry := NewRegistry(config)
		registry.refreshVoterNames(t.Context())
		return registry.GetConsensusAddress(voterAddress)
	}
	for i, step := range []struct{ record, expected string }{
		{"192.0.2.2:7000", "192.0.2.2:7001"}, {"", "192.0.2.2:7001"},
		{"192.0.2.3:7000", "192.0.2.3:7001"}, {"", "192.0.2.3:7001"}, {"", "192.0.2.3:7001"},
	} {
		if actual := restartWithRecord(step.record); actual.String() != step.expected {
			t.Errorf("address = %v at step %d, expected %s", actual, i, step.expected)
		}
	}
	testutil.RequireNoError(t, os.Truncate(config.AddressCachePath, 5))
	if actual := restartWithRecord(""); actual.IsValid() {
		t.Errorf("address = %v from a truncated file, expected none", actual)
	}
}
