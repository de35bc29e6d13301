package restore

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/backup"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// restoreBackup returns the store that a plan for content creates.
func restoreBackup(t *testing.T, content []byte, saved *AccessState) *store.Store {
	plan, err := CreatePlan(bytes.NewReader(content), Options{TrustBackup: true}, saved.Time)
	testutil.RequireNoError(t, err)
	directory := filepath.Join(t.TempDir(), "store")
	testutil.RequireNoError(t, plan.createStore(directory, bytes.NewReader(content)))
	restored, err := store.Open(store.Options{Directory: directory, Voter: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { restored.Close() })
	return restored
}

// Every site downloads the first checkpoint of a restored history, so it must be compressed already.
func TestRestoreCompressesWithTheTableOfTheBackup(t *testing.T) {
	content, saved := readVersion1Backup(t)
	source := restoreBackup(t, content, saved)
	var ops []kv.Op
	var samples [][]byte
	for i := range 1000 {
		value := fmt.Appendf(nil, `{"backend":"pool-%d.internal.example:8080","health_check":"/healthz","weight":1}`, i)
		value = bytes.Repeat(value, 4)
		ops, samples = append(ops, kv.Op{Key: fmt.Append(nil, "route/", i), Value: value}), append(samples, value)
	}
	transaction := block.Transaction{Modifies: true, Ops: append(ops, store.BuildTableOp(codec.Train(samples)))}
	chain := blocktest.NewChain()
	chain.Head = source.Head()
	var encoded bytes.Buffer
	err := source.Apply(chain.SealBody(&block.Body{Transactions: []block.Transaction{transaction}}))
	testutil.RequireNoError(t, errors.Join(err, backup.Write(&encoded, saved.Header, source.Acquire())))

	restored := restoreBackup(t, encoded.Bytes(), saved)
	if size, plainSize := restored.Acquire().GetUserBaseSize(), int64(kv.SumSizes(ops)); size > plainSize/2 {
		t.Errorf("the restored items have %d bytes, expected under half of %d", size, plainSize)
	}
	if item, _ := restored.Acquire().GetItem(kv.User, ops[7].Key); !bytes.Equal(item.Value, ops[7].Value) {
		t.Errorf("restored value = %q, expected %q", item.Value, ops[7].Value)
	}
}
