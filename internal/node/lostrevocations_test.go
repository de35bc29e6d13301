package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/fsutil/powerloss"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/store"
)

func buildReceipt(signer block.Signer) system.RevocationReceipt {
	receipt := system.RevocationReceipt{Index: 2, Credentials: []system.RevokedCredential{{Name: "s", IsRetired: true}}}
	receipt.Signature = signer.Sign(receipt.ComputeHash())
	return receipt
}

// openStateWithReceipt returns a state with one receipt, and an earlier one that lacks its revocation.
func openStateWithReceipt(t *testing.T) (replaced, next *store.View) {
	state, err := store.Open(store.Options{Directory: t.TempDir()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, state.Close()) })
	next = state.Acquire()
	testutil.RequireNoError(t, state.Apply(block.Seal(block.Origin, 1, 1, &block.Body{
		Transactions: []block.Transaction{{Ops: buildReceipt(blocktest.Key{}).BuildOps(next)}},
	}, blocktest.Key{})))
	return state.Acquire(), next
}

func TestLostRevocationsSurvivePowerLoss(t *testing.T) {
	disk := powerloss.NewDisk(t)
	n := &Node{localState: localState{config: Config{DataDirectory: disk.Root}}}
	testutil.RequireNoError(t, n.saveLostRevocations(openStateWithReceipt(t)))
	n.config.DataDirectory = disk.TakeSnapshot().WriteImage(t, powerloss.KeepSynced)
	if saved, err := n.readSavedReceipts(); err != nil || len(saved) != 1 {
		t.Errorf("receipts = %+v (error %v), expected one", saved, err)
	}
}

func TestFailedWriteKeepsReceiptsInMemory(t *testing.T) {
	n := &Node{localState: localState{config: Config{DataDirectory: filepath.Join(t.TempDir(), "missing")}}}
	testutil.RequireNoError(t, n.saveLostRevocations(openStateWithReceipt(t)))
	if receipts, err := n.updateReceipts(nil); err == nil || len(receipts) != 1 {
		t.Errorf("receipts = %+v (error %v), expected one and the error of the write", receipts, err)
	}
	testutil.RequireNoError(t, os.Mkdir(n.config.DataDirectory, 0o700))
	_, err := n.updateReceipts(nil)
	if saved, _ := n.readSavedReceipts(); err != nil || len(saved) != 1 {
		t.Errorf("saved receipts = %+v (error %v), expected one", saved, err)
	}
}
