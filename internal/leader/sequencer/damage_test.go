package sequencer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
	"github.com/hulvane/epilog/internal/store"
)

// corruptValue flips a bit of value, which must be incompressible, wherever directory stores it.
func corruptValue(t *testing.T, directory string, value []byte) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		offset := bytes.Index(content, value)
		if err != nil || offset < 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = file.WriteAt([]byte{value[0] ^ 1}, int64(offset))
		return errors.Join(err, file.Close())
	}))
}

func TestRunnerProposesNothingFromDamagedStore(t *testing.T) {
	const secret = "administrator"
	directory, random := filepath.Join(t.TempDir(), "store"), rand.NewChaCha8([32]byte{})
	items := make([]kv.Item, 100)
	for i := range items {
		items[i] = kv.Item{Key: fmt.Appendf(nil, "key-%03d", i), Value: make([]byte, 1000), ModIndex: 2, Version: 1}
		_, _ = random.Read(items[i].Value) // It never fails.
	}
	items[0].ExpiresAt = 1
	token := system.Token{Name: "admin", SecretHash: system.HashSecret(secret), Admin: true}
	record := system.Tokens.Put(token.SecretHash, token)
	scanItems := func(yield func(kv.Space, kv.Item) bool) {
		for _, item := range items {
			yield(kv.User, item)
		}
		yield(kv.System, kv.Item{Key: record.Key, Value: record.Value, ModIndex: 2, Version: 1})
	}
	testutil.RequireNoError(t, store.Create(directory, block.Position{History: 2, Sequence: 1, Index: 2}, 1, scanItems))
	state, err := store.Open(store.Options{Directory: directory, Voter: true})
	testutil.RequireNoError(t, err)
	defer state.Close()

	var proposed sync.Map
	runner := sequencer.NewRunner(sequencer.Config{
		Settings:    sequencer.Settings{Signer: blocktest.Key{}, CheckpointInterval: time.Hour},
		Store:       state,
		Logger:      slog.New(slog.DiscardHandler),
		GetVoterSet: func() system.VoterSet { return system.VoterSet{Leader: "voter"} },
		Propose: func(_ uint64, proposal *block.Block) error {
			proposed.Store(proposal.Index, true)
			return state.Apply(proposal)
		},
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var group sync.WaitGroup
	group.Go(func() { _ = runner.Run(ctx) })
	defer group.Wait()
	defer cancel()
	putValue := func(value string) (txn.Result, error) {
		return runner.Write(ctx, &txn.Request{Token: secret, Ops: []kv.Op{blocktest.Put("unrelated", value)}})
	}
	runner.SetLeadership(1, true)
	// A scan that met the damage would end the term before the write, whatever precedes a proposal.
	testutil.WaitUntil(t, "the term's scan for expiring keys ends", func() bool {
		view := state.Acquire()
		defer view.Release()
		_, _, exists := view.Get(items[0].Key)
		return !exists
	})
	intact, err := putValue("intact")
	testutil.RequireNoError(t, err)

	corruptValue(t, directory, items[50].Value)
	view := state.Acquire()
	view.Get(items[50].Key)
	view.Release()
	if state.CheckIntegrity() == nil {
		t.Fatal("the store reports no damage after a read of the corrupt value")
	}
	_, err = putValue("damaged")
	if _, isProposed := proposed.Load(intact.Index + 1); isProposed || !errors.Is(err, sequencer.ErrNotLeader) {
		t.Errorf("isProposed = %t with error %v, expected no proposal and ErrNotLeader", isProposed, err)
	}
}
