package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hulvane/epilog/internal/base/testutil"
)

func TestReceiptsAreSavedOnAFullDisk(t *testing.T) {
	directory := t.TempDir()
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "size=4m"); err != nil {
		t.Skipf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { testutil.RequireNoError(t, unix.Unmount(directory, 0)) })
	n := &Node{localState: localState{config: Config{DataDirectory: directory}}}
	_, err := n.updateReceipts(nil) // A running node does that every second.
	testutil.RequireNoError(t, err)
	err = os.WriteFile(filepath.Join(directory, "filler"), make([]byte, 4<<20), 0o600)
	if !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("error = %v, expected a full disk", err)
	}
	testutil.RequireNoError(t, n.saveLostRevocations(openStateWithReceipt(t)))
	restarted := &Node{localState: localState{config: n.config}}
	if saved, err := restarted.readSavedReceipts(); err != nil || len(saved) != 1 {
		t.Errorf("receipts = %+v (error %v), expected one", saved, err)
	}
}
