package render

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/client"
	httpapi "github.com/hulvane/epilog/internal/api/http"
	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/service/servicetest"
)

// testNode is a node with an HTTP listener.
type testNode struct {
	*servicetest.Node
	t         testing.TB
	server    *httptest.Server
	scanCount atomic.Int32
	// isLogCompacted makes the next watch fail with Compacted.
	isLogCompacted atomic.Bool
}

func startNode(t testing.TB) *testNode {
	node := &testNode{Node: servicetest.Start(t, servicetest.Options{}), t: t}
	handler := httpapi.New(httpapi.Config{Service: node.Service, IsLoopback: true})
	node.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/scan" {
			node.scanCount.Add(1)
		} else if r.URL.Path == "/v1/watch" && node.isLogCompacted.Swap(false) {
			http.Error(w, `{"error":{"code":"compacted","message":"injected"}}`, http.StatusGone)
			return
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(node.server.Close)
	return node
}

// newRenderer returns a Renderer of the prefix "p/" with a client of its own.
func (n *testNode) newRenderer(path string) *Renderer {
	logger := slog.New(slog.DiscardHandler)
	connection, err := client.New(client.Config{
		Endpoints: []string{n.server.URL}, Token: servicetest.AdminToken, Logger: logger,
	})
	testutil.RequireNoError(n.t, err)
	n.t.Cleanup(connection.Close)
	return &Renderer{Client: connection, Prefix: "p/", Format: FormatHAProxyMap, File: File{Path: path}, Logger: logger}
}

func runUntilCleanup(t testing.TB, renderer *Renderer) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	group.Go(func() {
		if err := renderer.Run(ctx); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func waitForLines(t *testing.T, path, expected string) {
	t.Helper()
	testutil.WaitUntil(t, "the file holds "+expected, func() bool { return readFile(path) == fileHeader+expected })
}

func deleteKey(key string) kv.Op { return kv.Op{Kind: kv.Delete, Key: []byte(key)} }

func TestMirrorEqualsAScanAfterRandomTransactions(t *testing.T) {
	node := startNode(t)
	connection, random := node.newRenderer("").Client, rand.New(rand.NewPCG(1, 2))
	drawKey := func() string {
		return []string{"o", "p", "p/", "p/", "p/", "p/", "p0"}[random.IntN(7)] +
			[]string{"", "a", "a/1", "a/2", "b", "\xff", "\xff\xff"}[random.IntN(7)]
	}
	m, err := scanPrefix(t.Context(), connection, "p/")
	testutil.RequireNoError(t, err)
	for range 300 {
		ops := []client.Op{{Kind: client.OpPut, Key: "p/counter", Value: fmt.Append(nil, m.index)}}
		for range 4 {
			start, end := drawKey(), drawKey()
			switch choice := random.IntN(12); {
			case choice == 0:
				ops = append(ops, client.Op{Kind: client.OpDeletePrefix, Key: start})
			case choice == 1 && start < end:
				ops = append(ops, client.Op{Kind: client.OpDeleteRange, Key: start, End: end})
			case choice == 2:
				ops = append(ops, client.Op{Kind: client.OpDelete, Key: start})
			default:
				ops = append(ops, client.Op{Kind: client.OpPut, Key: start, Value: []byte(end)})
			}
		}
		random.Shuffle(len(ops), func(i, j int) { ops[i], ops[j] = ops[j], ops[i] })
		ops = append(ops, client.Op{Kind: client.OpPut, Key: "p/z", Value: fmt.Append(nil, m.index)})
		index, err := connection.Txn(t.Context(), client.Txn{Ops: ops})
		testutil.RequireNoError(t, err)
		for event, err := range connection.Watch(t.Context(), "p/", m.index+1) {
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, m.applyEvent(&event))
			if event.Index >= index {
				break
			}
		}
		scanned, err := scanPrefix(t.Context(), connection, "p/")
		testutil.RequireNoError(t, err)
		var actual, expected Snapshot
		m.copyTo(&actual)
		scanned.copyTo(&expected)
		if !slices.Equal(actual.Items, expected.Items) {
			t.Fatalf("after %+v: items = %q, expected %q", ops, actual.Items, expected.Items)
		}
	}
}

func TestRunScansOnceUnlessTheLogIsCompacted(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	runUntilCleanup(t, node.newRenderer(path))
	for i := range 3 {
		node.CommitOps(blocktest.Put("p/a", fmt.Sprint(i)))
		waitForLines(t, path, fmt.Sprintf("a %d\n", i))
	}
	node.isLogCompacted.Store(true)
	node.server.CloseClientConnections()
	node.WaitUntil("the watch is refused", func() bool { return !node.isLogCompacted.Load() })
	node.CommitOps(deleteKey("p/a"))
	waitForLines(t, path, "")
	if count := node.scanCount.Load(); count != 2 {
		t.Errorf("scan count = %d, expected 2", count)
	}
}

func TestRunRepairsAFileThatAnotherProgramChanges(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
	renderer := node.newRenderer(path)
	renderer.File.ReloadCommand, renderer.File.CommandTimeout = `cp "$EPILOG_RENDER_FILE" `+path+".loaded", time.Minute
	_, err := renderer.Client.Put(t.Context(), "p/a", []byte("1"))
	testutil.RequireNoError(t, err)
	runUntilCleanup(t, renderer)
	waitForLines(t, path+".loaded", "a 1\n")
	for _, changeFile := range []func() error{
		func() error { return os.WriteFile(path, []byte("a placeholder\n"), 0o600) },
		func() error { return os.Remove(path) },
	} {
		testutil.RequireNoError(t, errors.Join(os.Remove(path+".loaded"), changeFile()))
		waitForLines(t, path+".loaded", "a 1\n")
	}
}

func TestRunReloadsAtItsStart(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
	node.CommitOps(blocktest.Put("p/a", "1"))
	first, second := node.newRenderer(path), node.newRenderer(path)
	for _, file := range []*File{&first.File, &second.File} {
		file.ReloadCommand, file.CommandTimeout = `cp "$EPILOG_RENDER_FILE" `+path+".loaded", time.Minute
	}
	testutil.RequireNoError(t, first.RenderOnce(t.Context()))
	testutil.RequireNoError(t, os.WriteFile(path+".loaded", []byte("maintenance"), 0o600))
	runUntilCleanup(t, second)
	waitForLines(t, path+".loaded", "a 1\n")
}

func TestRunReloadsAFileThatAnotherRenderHasRepaired(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
	renderer := node.newRenderer(path)
	renderer.File.ReloadCommand, renderer.File.CommandTimeout = `cp "$EPILOG_RENDER_FILE" `+path+".loaded", time.Minute
	_, err := renderer.Client.Put(t.Context(), "p/a", []byte("1"))
	testutil.RequireNoError(t, err)
	runUntilCleanup(t, renderer)
	waitForLines(t, path+".loaded", "a 1\n")
	// Other content makes the second process rename the file, as a repair does, and shows that it is left alone.
	other := node.newRenderer(path)
	other.Format = func(output *Output, _ *Snapshot) error {
		output.writeStrings(fileHeader, "repaired")
		return nil
	}
	testutil.RequireNoError(t, other.RenderOnce(t.Context()))
	waitForLines(t, path+".loaded", "repaired")
}

func TestFileThatAnotherRenderHasRepairedIsNotConfirmedBeforeItsReload(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
	renderer := node.newRenderer(path)
	renderer.File.ReloadCommand, renderer.File.CommandTimeout = "true", time.Minute
	checkConfirmation := func(step string, expected bool) {
		t.Helper()
		renderer.reporter.checkFile()
		if index := renderer.reporter.buildReport().Index; (index != 0) != expected {
			t.Errorf("index = %d after %s, expected a confirmation: %v", index, step, expected)
		}
	}
	renderOther := func(value string) {
		_, err := renderer.Client.Put(t.Context(), "p/a", []byte(value))
		testutil.RequireNoError(t, errors.Join(err, node.newRenderer(path).RenderOnce(t.Context())))
	}
	renderOther("1")
	testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
	renderOther("2")
	checkConfirmation("a later version", true)
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	renderOther("2")
	checkConfirmation("the repair", false)
	renderOther("3")
	checkConfirmation("a version that follows the repair", false)
	testutil.RequireNoError(t, renderer.File.reloadIfPending(t.Context(), path, 0))
	checkConfirmation("the reload", true)
}

func TestForeignOrOlderFileIsNeitherReloadedNorConfirmed(t *testing.T) {
	for name, replaceFile := range map[string]func(path string) error{
		"synchronized directory": func(path string) error {
			return errors.Join(os.WriteFile(path, nil, 0o600), os.Remove(buildSiblingPath(path, reloadSuffix)))
		},
		"older render": func(path string) error {
			return errors.Join(os.Remove(path), os.Remove(buildSiblingPath(path, stateSuffix)),
				installContent(t, &File{Path: path}, 1, "older"))
		},
	} {
		node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
		renderer := node.newRenderer(path)
		renderer.File.ReloadCommand = `cp "$EPILOG_RENDER_FILE" ` + path + ".loaded"
		renderer.File.CommandTimeout = time.Minute
		node.CommitOps(blocktest.Put("p/a", "0"))
		node.CommitOps(blocktest.Put("p/a", "1"))
		testutil.RequireNoError(t, errors.Join(renderer.RenderOnce(t.Context()), replaceFile(path)))
		testutil.RequireNoError(t, renderer.reloadReplacedFile(t.Context(), renderer.reporter.source))
		if loaded := readFile(path + ".loaded"); loaded != fileHeader+"a 1\n" {
			t.Errorf("%s: loaded content = %q, expected the rendered one", name, loaded)
		}
		if renderer.reporter.checkFile(); renderer.reporter.source != nil {
			t.Errorf("%s: the installation is kept, expected another rendering", name)
		}
	}
}

func TestOverwrittenFileIsNotConfirmed(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "routes.map")
	renderer := node.newRenderer(path)
	_, err := renderer.Client.Put(t.Context(), "p/a", []byte("1"))
	testutil.RequireNoError(t, errors.Join(err, renderer.RenderOnce(t.Context())))
	// Two processes that each repaired the other's file would reload without end.
	other := node.newRenderer(path)
	other.Format = NewNginxMapFormatter(64)
	testutil.RequireNoError(t, other.RenderOnce(t.Context()))
	if renderer.reporter.checkFile(); renderer.reporter.buildReport().Index == 0 {
		t.Error("index = 0 after another render, expected the installed one")
	}
	testutil.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	if renderer.reporter.checkFile(); renderer.reporter.buildReport().Index != 0 {
		t.Error("the overwritten file is confirmed, expected index 0")
	}
}

func TestOnlyAPrefixThatHasHadKeysRendersEmpty(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "1"))
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	mistyped := node.newRenderer(path)
	mistyped.Prefix = "q/"
	if err := mistyped.RenderOnce(t.Context()); err == nil || readFile(path) != fileHeader+"a 1\n" {
		t.Errorf("error = %v, file = %q, expected a refusal of the mistyped prefix", err, readFile(path))
	}
	node.CommitOps(deleteKey("p/a"))
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	waitForLines(t, path, "")
}

func TestFileOfUnknownIndexNeedsACurrentState(t *testing.T) {
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "old"))
	node.SetStaleness(time.Hour)
	testutil.RequireNoError(t, os.WriteFile(path, []byte("a new\n"), 0o600))
	if err := node.newRenderer(path).RenderOnce(t.Context()); client.CodeOf(err) != client.TooStale {
		t.Errorf("error = %v, file = %q, expected too_stale", err, readFile(path))
	}
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	waitForLines(t, path, "a old\n")
}

func TestFileFollowsAReplacedCluster(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "new"))
	testutil.RequireNoError(t, os.WriteFile(path, []byte("a old\n"), 0o600))
	testutil.RequireNoError(t, writeFileState(path, fileState{Prefix: []byte("p/"), Index: 1_000_000}, nil))
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	waitForLines(t, path, "a new\n")
}

func TestDeletedFileFollowsAReplacedCluster(t *testing.T) {
	t.Parallel()
	node, path := startNode(t), filepath.Join(t.TempDir(), "map")
	node.CommitOps(blocktest.Put("p/a", "new"))
	testutil.RequireNoError(t, writeFileState(path, fileState{Prefix: []byte("p/"), Index: 1_000_000}, nil))
	testutil.RequireNoError(t, node.newRenderer(path).RenderOnce(t.Context()))
	waitForLines(t, path, "a new\n")
}

func TestEmptyPrefixOfAnotherClusterKeepsTheFile(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rebuiltID         string
		rebuiltTxnCount   int
		isRenderRestarted bool
	}{{"", 0, false}, {"rebuilt", 0, false}, {"rebuilt", 5, false}, {"rebuilt", 5, true}} {
		old, rebuilt, path := startNode(t), startNode(t), filepath.Join(t.TempDir(), "map")
		old.Service.SetClusterID("old")
		rebuilt.Service.SetClusterID(test.rebuiltID)
		old.CommitOps(blocktest.Put("p/a", "old"))
		renderer := old.newRenderer(path)
		testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
		for range test.rebuiltTxnCount {
			rebuilt.CommitOps(blocktest.Put("other", ""))
		}
		if renderer.Client = rebuilt.newRenderer(path).Client; test.isRenderRestarted {
			renderer = rebuilt.newRenderer(path)
		}
		if err := renderer.RenderOnce(t.Context()); err == nil || readFile(path) != fileHeader+"a old\n" {
			t.Errorf("%+v: error = %v, file = %q, expected a refusal", test, err, readFile(path))
		}
		rebuilt.CommitOps(blocktest.Put("p/a", "new"))
		testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
		rebuilt.CommitOps(deleteKey("p/a"))
		testutil.RequireNoError(t, renderer.RenderOnce(t.Context()))
		waitForLines(t, path, "")
	}
}

// BenchmarkRenderOneChangeInAMillion measures from an event to the renamed file.
func BenchmarkRenderOneChangeInAMillion(b *testing.B) {
	const hostKey, networkKey = "p/host-%03d-%03d-%03d.example.com", "p/10.%d.%d.%d"
	tests := []struct {
		name, keyFormat string
		format          Formatter
	}{
		{"haproxy-map", hostKey, FormatHAProxyMap}, {"nginx-map", hostKey, NewNginxMapFormatter(64)},
		{"haproxy-ip-map", networkKey, FormatHAProxyIPMap}, {"nginx-geo", networkKey, FormatNginxGeo},
	}
	for _, test := range tests {
		b.Run(test.name, func(b *testing.B) {
			m := &mirror{prefix: "p/"}
			putKey := func(number int, value string) {
				key := fmt.Sprintf(test.keyFormat, number>>16, number>>8&0xff, number&0xff)
				op := client.Op{Kind: client.OpPut, Key: key, Value: []byte(value)}
				testutil.RequireNoError(b, m.applyEvent(&client.Event{Ops: []client.Op{op}}))
			}
			for number := range 1_000_000 {
				putKey(number, strings.Repeat("v", 70))
			}
			renderer := &Renderer{
				Format: test.format, File: File{Path: filepath.Join(b.TempDir(), "map")},
				Logger: slog.New(slog.DiscardHandler),
			}
			renderer.reporter = newReporter(renderer)
			for version := 0; b.Loop(); version++ {
				putKey(500_000, fmt.Sprint(version))
				testutil.RequireNoError(b, renderer.installMirror(b.Context(), m))
			}
		})
	}
}
