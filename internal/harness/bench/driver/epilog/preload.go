package epilog

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/hulvane/epilog/internal/harness/bench/dataset"
	"github.com/hulvane/epilog/internal/harness/bench/plan"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/kv"
	epilognode "github.com/hulvane/epilog/internal/node"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/store/codec"
)

// storeSubdirectory is where a node keeps its store inside its data directory.
const storeSubdirectory = "store"

// initialPosition is that of a cluster just restored from a backup. Every host
// writes the same checkpoint at it, so the data never crosses the network.
var initialPosition = block.Position{History: 2, Sequence: 1, Index: 2}

func (s system) Preload(ctx context.Context, nodes []plan.Node) error {
	// A scoped follower starts empty, and loads its scope from its upstream.
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node plan.Node) bool { return node.Role.IsScoped() })
	if len(nodes) == 0 {
		return nil
	}
	firstStore := filepath.Join(s.GetDataDirectory(nodes[0]), storeSubdirectory)
	table := trainTable(s.Plan.Dataset)
	createdAt := s.Plan.CreatedAt.UnixNano()
	err := store.CreateCompressed(firstStore, initialPosition, block.NewStamp(createdAt, createdAt), table,
		func(yield func(kv.Space, kv.Item) bool) {
			for key, value := range s.Plan.Dataset.GenerateItems() {
				item := kv.Item{
					Key: key, Value: value, ModIndex: initialPosition.Index, CreateIndex: initialPosition.Index,
					Version: 1,
				}
				if ctx.Err() != nil || !yield(kv.User, item) {
					return
				}
			}
			record := store.BuildTableOp(table)
			yield(kv.System, kv.Item{
				Key: record.Key, Value: record.Value, ModIndex: initialPosition.Index,
				CreateIndex: initialPosition.Index,
			})
		})
	if err != nil {
		return fmt.Errorf("create initial checkpoint: %w", err)
	}
	for _, node := range nodes[1:] {
		if err := cloneStore(firstStore, filepath.Join(s.GetDataDirectory(node), storeSubdirectory)); err != nil {
			return fmt.Errorf("clone initial checkpoint for %s: %w", node.Name, err)
		}
	}
	for _, node := range nodes {
		if node.Role.IsFollower() {
			continue
		}
		if err := s.copyBundle(node); err != nil {
			return fmt.Errorf("copy bundle of %s: %w", node.Name, err)
		}
		if node.Role != plan.Voter {
			continue
		}
		if err := epilognode.PermitFounding(epilognode.Config{
			BundleDirectory: s.getBundleDirectory(node), DataDirectory: s.GetDataDirectory(node),
		}, initialPosition); err != nil {
			return fmt.Errorf("permit %s to found the cluster: %w", node.Name, err)
		}
	}
	return ctx.Err()
}

// trainTable returns a compression table like the one that a leader would have logged for data.
// It is the same on every host.
func trainTable(data dataset.Dataset) *codec.Table {
	var samples [][]byte
	random := rand.New(rand.NewPCG(data.Seed, 0))
	for size := 0; size < codec.SampleSize && uint64(len(samples)) < data.KeyCount; {
		id := dataset.NewKeyID(random.Uint64N(data.KeyCount), dataset.Initial)
		key, value := data.AppendKey(nil, id), data.AppendValue(nil, id, 0, data.ChooseValueSize(id, 0))
		value = value[:min(len(value), codec.MaxSampleSize)]
		samples, size = append(samples, key, value), size+len(key)+len(value)
	}
	return codec.Train(samples)
}

// cloneStore shares the chunk files, which are immutable.
func cloneStore(source, destination string) error {
	return copyDirectory(source, destination, func(path string) bool {
		return filepath.Base(filepath.Dir(path)) == "chunks"
	})
}

// copyDirectory makes a private copy, with hard links to the files that canShare accepts.
func copyDirectory(source, destination string, canShare func(path string) bool) error {
	return fs.WalkDir(os.DirFS(source), ".", func(path string, entry fs.DirEntry, err error) error {
		from, to := filepath.Join(source, path), filepath.Join(destination, path)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(to, 0o700)
		case canShare != nil && canShare(path):
			return os.Link(from, to)
		}
		content, err := os.ReadFile(from)
		if err != nil {
			return err
		}
		return os.WriteFile(to, content, 0o600)
	})
}
