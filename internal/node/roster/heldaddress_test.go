package roster

import (
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/system"
)

func TestOnlyVoterNeedsAConfirmationOnAHostWithoutItsAddress(t *testing.T) {
	const address, otherInterface = "127.0.0.1:7400", "192.0.2.1:7400"
	directory := t.TempDir()
	startVoter := func(step, listen string, isOnlyVoter, expected bool) *Registry {
		t.Helper()
		registry := newStorelessRegistry(system.Site{Address: address})
		registry.LoadHeldAddress(directory, listen, func() bool { return isOnlyVoter })
		testutil.RequireNoError(t, registry.UpdateHeldAddress(directory, listen))
		if actual := registry.IsMoveUnconfirmed(address); actual != expected {
			t.Fatalf("%s: IsMoveUnconfirmed = %t, expected %t", step, actual, expected)
		}
		return registry
	}
	requireResumption := func(step, listen string, waiting *Registry) {
		t.Helper()
		testutil.RequireNoError(t, waiting.UpdateHeldAddress(directory, listen))
		if waiting.IsMoveUnconfirmed(address) {
			t.Fatalf("%s: IsMoveUnconfirmed = true, expected false", step)
		}
	}
	startVoter("first start behind NAT", otherInterface, true, false)
	startVoter("start at the address", "", true, false)
	startVoter("copy", otherInterface, true, true)
	requireResumption("the host gains the address", "", startVoter("restarted copy", otherInterface, true, true))
	moved := startVoter("move behind NAT", otherInterface, true, true)
	testutil.RequireNoError(t, ConfirmMove(directory, address))
	requireResumption("confirmation", otherInterface, moved)
	startVoter("restart after the confirmation", otherInterface, true, false)
	startVoter("return to the address", "", true, false)
	startVoter("vouch behind NAT", otherInterface, false, false)
	startVoter("restart after the vouch", otherInterface, true, false)
}
