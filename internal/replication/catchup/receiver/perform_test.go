package receiver

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/replication/catchup/protocol"
	"github.com/hulvane/epilog/internal/store"
)

// A response may arrive after the target has changed, and before its request is cancelled.
func TestChunkOfEarlierTargetBlamesSourceOnlyIfDamaged(t *testing.T) {
	stored, err := store.Open(store.Options{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer stored.Close()
	runner := NewRunner(Config{Store: stored})
	runner.installer, err = stored.OpenInstaller()
	testutil.RequireNoError(t, err)
	action := Action{Request: protocol.Request{Kind: protocol.FetchChunk, Hash: sha256.Sum256([]byte("intact"))}}
	for payload, expected := range map[string]error{"intact": errOutdated, "damaged": store.ErrUnexpectedChunk} {
		if err := runner.acceptChunk(action, []byte(payload)); !errors.Is(err, expected) {
			t.Errorf("error for the %s chunk = %v, expected %v", payload, err, expected)
		}
	}
}
