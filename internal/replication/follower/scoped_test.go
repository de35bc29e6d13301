package follower

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/replication/applier"
	"github.com/hulvane/epilog/internal/store"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// secret is in every key, value and text that no scope of these tests may receive.
const secret = "SECRET"

// scopedNode is a store with both ends of a stream, and without HTTP.
type scopedNode struct {
	t         testing.TB
	directory string
	*StoreReceiver
	source *Source
	close  func()
	// bulkData holds the frames that upstreams have sent as bulk traffic.
	bulkData bytes.Buffer
	// bulkObserver sees each of those frames first. retention is that of the next open.
	bulkObserver io.Writer
	retention    time.Duration
}

func newScopedNode(t testing.TB) *scopedNode {
	n := &scopedNode{t: t, directory: t.TempDir(), bulkObserver: io.Discard}
	n.open()
	t.Cleanup(func() { n.close() })
	return n
}

func (n *scopedNode) open() {
	stored, err := store.Open(store.Options{
		Directory: n.directory + "/store", AllowsScope: true, Retention: n.retention,
	})
	testutil.RequireNoError(n.t, err)
	applied, err := applier.Open(applier.Config{
		Store: stored, Directory: n.directory + "/spool", Logger: slog.New(slog.DiscardHandler),
	})
	testutil.RequireNoError(n.t, err)
	n.StoreReceiver = &StoreReceiver{Store: stored, Applier: applied, HasDiverged: func() bool { return false }}
	n.installer, err = stored.OpenInstaller()
	testutil.RequireNoError(n.t, err)
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(n.t, err)
	credentials, err := authority.Issue("upstream", peer.Voter)
	testutil.RequireNoError(n.t, err)
	n.source = NewSource(SourceConfig{
		Store: stored, CheckReady: func() error { return nil },
		Staleness:      func() (time.Duration, bool) { return 0, true },
		GetAuthorities: credentials.GetAuthorities,
	})
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = stored.Run(ctx) }) // It returns nil.
	n.close = func() {
		cancel()
		group.Wait()
		testutil.RequireNoError(n.t, errors.Join(applied.Close(), stored.Close()))
	}
}

// connect opens a stream. disconnect ends it, and returns the outer frames that have arrived.
func (n *scopedNode) connect(upstream *scopedNode, scope *system.Scope) (disconnect func() []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	input, output := io.Pipe()
	request := n.buildRequest()
	var received bytes.Buffer
	var group sync.WaitGroup
	group.Go(func() {
		bulkOutput := io.MultiWriter(n.bulkObserver, &n.bulkData, output)
		output.CloseWithError(upstream.source.serveScopedStream(ctx, &request, scope, output, bulkOutput))
	})
	group.Go(func() {
		readOuter := func() (Frame, error) { return ReadFrame(io.TeeReader(input, &received)) }
		if err := n.readScopedStream(ctx, &Session{}, readOuter, scope, request.IsDamaged); ctx.Err() == nil {
			n.t.Errorf("the stream has failed: %v", err)
		}
		input.Close()
	})
	return sync.OnceValue(func() []byte {
		cancel()
		group.Wait()
		return received.Bytes()
	})
}

func (n *scopedNode) waitForHead(head block.Position, scope *system.Scope) {
	n.t.Helper()
	n.waitUntil(fmt.Sprintf("it has block %d of %v", head.Sequence, scope), func() bool {
		return n.Store.Head() == head && n.Store.GetScope().Equal(scope)
	})
}

// waitUntil evaluates condition for each new view.
func (n *scopedNode) waitUntil(description string, condition func() bool) {
	n.t.Helper()
	for timeout := time.After(time.Minute); ; {
		changed := n.Store.Changed()
		if condition() {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			n.t.Fatalf("the follower is at %+v, expected that %s", n.Store.Head(), description)
		}
	}
}

func decompressStream(outer []byte) []byte {
	input := bytes.NewReader(outer)
	reader := newCompressedReader(func() (Frame, error) { return ReadFrame(input) })
	defer reader.close()
	content, _ := io.ReadAll(reader.decoder) // The stream has no end.
	return content
}

// logGenerator produces blocks with every kind of operation and of staging.
type logGenerator struct {
	*blocktest.Chain
	random        *rand.Rand
	model         blocktest.State
	stagings      []*generatedStaging
	nextStagingID uint64
}

type generatedStaging struct {
	block.StagedReference
	// nextKey is the key of a value that is incomplete.
	nextKey string
}

func newLogGenerator(seed uint64) *logGenerator {
	return &logGenerator{
		Chain: blocktest.NewChain(), random: rand.New(rand.NewPCG(seed, 0)), model: blocktest.NewState(),
	}
}

func (g *logGenerator) chooseKey() string {
	prefixes := []string{"a/", "a/x/", "b/", "c", "a" + secret, "b0" + secret, secret, "z" + secret}
	return fmt.Sprint(prefixes[g.random.IntN(len(prefixes))], g.random.IntN(4))
}

// buildValue quotes key, so it has the secret if that has.
func (g *logGenerator) buildValue(key string) string { return fmt.Sprint(key, "=", g.random.Uint32()) }

func (g *logGenerator) buildOps() (ops []kv.Op) {
	for range g.random.IntN(4) {
		key := g.chooseKey()
		op := blocktest.Put(key, g.buildValue(key))
		switch g.random.IntN(12) {
		case 0:
			op = kv.Op{Kind: kv.Delete, Key: op.Key}
		case 1:
			if end := g.chooseKey(); end > key {
				op = kv.Op{Kind: kv.DeleteRange, Key: op.Key, End: []byte(end)}
			} else if g.random.IntN(4) == 0 {
				op = kv.Op{Kind: kv.DeleteRange, Key: op.Key}
			}
		case 2, 3:
			op.ExpiresAt, op.ElapsedDeadline = 1<<62, 1<<61
		case 4:
			op = system.BuildCollectionOp(op.Key, system.Set)
		case 5:
			tables := []string{"undo/" + key, "hidden/" + key, "audit/1", string(system.CompressionTables)}
			op = kv.Op{Space: kv.System, Key: []byte(tables[g.random.IntN(len(tables))]), Value: []byte(secret)}
		}
		ops = append(ops, op)
	}
	return ops
}

func (g *logGenerator) extendStaging(staging *generatedStaging, mustComplete bool) block.Fragment {
	fragment := block.Fragment{StagingID: staging.ID}
	if continuesValue := staging.nextKey != "" && !mustComplete && g.random.IntN(2) == 0; !continuesValue {
		if staging.nextKey != "" {
			fragment.Ops = []kv.Op{blocktest.Put(staging.nextKey, g.buildValue(staging.nextKey))}
		}
		fragment.Ops, staging.nextKey = append(fragment.Ops, g.buildOps()...), ""
		if !mustComplete && g.random.IntN(3) > 0 {
			staging.nextKey = g.chooseKey()
		}
	}
	if staging.nextKey != "" {
		fragment.PartialValue = []byte(g.buildValue(staging.nextKey))
	}
	staging.FragmentCount, staging.Hash = staging.FragmentCount+1, fragment.ExtendHash(staging.Hash)
	return fragment
}

func (g *logGenerator) buildBlock(t testing.TB) *block.Block {
	body := &block.Body{Checkpoint: g.random.IntN(40) == 0}
	if g.random.IntN(50) == 0 {
		g.Term, g.stagings = g.Term+1, nil
	}
	if g.random.IntN(5) == 0 {
		g.nextStagingID++
		g.stagings = append(g.stagings, &generatedStaging{StagedReference: block.StagedReference{ID: g.nextStagingID}})
	}
	g.stagings = slices.DeleteFunc(g.stagings, func(staging *generatedStaging) (isClosed bool) {
		switch choice := g.random.IntN(20); {
		case choice == 0:
			body.AbortedStagings = append(body.AbortedStagings, staging.ID)
			return true
		case choice < 4:
			body.Fragments = append(body.Fragments, g.extendStaging(staging, true))
			body.Transactions = append(body.Transactions,
				block.Transaction{Modifies: true, Staged: new(staging.StagedReference), Ops: g.buildOps()})
			return true
		case choice < 14:
			body.Fragments = append(body.Fragments, g.extendStaging(staging, false))
		}
		return false
	})
	if item, _ := g.model.GetItem(kv.User, []byte(g.chooseKey())); item.ExpiresAt != 0 && len(body.Transactions) == 0 {
		body.Transactions = append(body.Transactions, block.Transaction{Ops: []kv.Op{{
			Kind: kv.Restate, Key: item.Key, ExpiresAt: item.ExpiresAt, ElapsedDeadline: item.ElapsedDeadline + 1,
			IsPublished: true,
		}}})
	}
	for range g.random.IntN(3) {
		body.Transactions = append(body.Transactions, block.Transaction{
			Modifies: true, Ops: g.buildOps(), Author: secret, Message: secret, RequestID: secret,
		})
	}
	sealed := g.SealBody(body)
	var err error
	g.model, _, err = g.model.ApplyBlock(sealed)
	testutil.RequireNoError(t, err)
	return sealed
}

// listItems returns those of state that belong to prefixes, or all of them if prefixes is nil.
func listItems(state kv.Reader, prefixes []string) (items []string) {
	for _, space := range []kv.Space{kv.User, kv.System} {
		for item := range state.Scan(space, kv.Range{}) {
			key, isCollection := strings.CutPrefix(string(item.Key), string(system.Collections))
			isUnder := func(prefix string) bool { return strings.HasPrefix(key, prefix) }
			if prefixes == nil || (space == kv.User || isCollection) && slices.ContainsFunc(prefixes, isUnder) {
				items = append(items, fmt.Sprintf("%s=%s %d %d %d %+v", item.Key, item.Value, item.ModIndex,
					item.CreateIndex, item.Version, item.GetAttributes()))
			}
		}
	}
	return items
}

// The follower moves between a full upstream and a scoped one, restarts, and changes its scope. It must always
// hold exactly the model's items of its scope, and take a snapshot only where the log cannot continue.
func TestScopedFollowerMatchesTheModel(t *testing.T) {
	wideScope := system.NewScope("shop", []string{"a/", "b/", "c"})
	scopes := []*system.Scope{
		wideScope, system.NewScope("shop", []string{"a/x/"}), system.NewScope("shop", []string{"a/", "c1"}),
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			log, full, middle, leaf := newLogGenerator(seed), newScopedNode(t), newScopedNode(t), newScopedNode(t)
			appendBlocks := func(count int) {
				for range count {
					testutil.RequireNoError(t, full.Store.Apply(log.buildBlock(t)))
				}
			}
			appendBlocks(1)
			disconnectMiddle := middle.connect(full, wideScope)
			defer disconnectMiddle()
			middle.waitForHead(log.Head, wideScope)
			scope := scopes[0]
			for range 25 {
				appendBlocks(log.random.IntN(12))
				switch log.random.IntN(8) {
				case 0:
					scope = scopes[log.random.IntN(len(scopes))]
				case 1:
					leaf.close()
					leaf.open()
				}
				snapshotCount, keepsScope := leaf.CountSnapshots(), leaf.Store.GetScope().Equal(scope)
				disconnect := leaf.connect([]*scopedNode{full, middle}[log.random.IntN(2)], scope)
				defer disconnect()
				for range 3 {
					appendBlocks(log.random.IntN(3))
					leaf.waitForHead(log.Head, scope)
					actual, expected := listItems(leaf.Store.Acquire(), nil), listItems(log.model, scope.GetPrefixes())
					if !slices.Equal(actual, expected) || leaf.Store.HeadStamp() != log.model.Stamp() {
						t.Fatalf("items at block %d = %q, expected %q", log.Head.Sequence, actual, expected)
					}
				}
				if bytes.Contains(decompressStream(disconnect()), []byte(secret)) {
					t.Fatalf("the stream up to block %d has data outside the scope", log.Head.Sequence)
				}
				if middle.waitForHead(log.Head, wideScope); keepsScope && leaf.CountSnapshots() > snapshotCount {
					t.Errorf("the follower took a snapshot before block %d, expected only the log", log.Head.Sequence)
				}
			}
		})
	}
}

func TestStreamsOfOneScopeFilterEachLiveBlockOnce(t *testing.T) {
	t.Parallel()
	const followerCount, blockCount = 5, 50
	log, upstream, scope := newLogGenerator(1), newScopedNode(t), system.NewScope("shop", []string{"a/"})
	testutil.RequireNoError(t, upstream.Store.Apply(log.buildBlock(t)))
	var followers []*scopedNode
	for range followerCount {
		added := newScopedNode(t)
		defer added.connect(upstream, system.NewScope("shop", []string{"a/x/", "a/"}))()
		added.waitForHead(log.Head, scope)
		followers = append(followers, added)
	}
	for range blockCount {
		testutil.RequireNoError(t, upstream.Store.Apply(log.buildBlock(t)))
		for _, waiting := range followers {
			waiting.waitForHead(log.Head, scope)
		}
	}
	if count := upstream.source.Stats().FilteredBlockCount; count != blockCount {
		t.Errorf("%d blocks were filtered %d times", blockCount, count)
	}
}

func TestScopedFollowerCompressesWithItsOwnTable(t *testing.T) {
	t.Parallel()
	chain, upstream, receiver := blocktest.NewChain(), newScopedNode(t), newScopedNode(t)
	scope, random := system.NewScope("shop", []string{"a/"}), rand.New(rand.NewPCG(1, 0))
	// The first table knows only the items of a/1/, which fill the sample of the snapshot. The values of each part
	// consist of its own random words, so they compress only with a table that has those.
	var plainSizes [2]int64
	for part := range plainSizes {
		var words []string
		for range 200 {
			words = append(words, fmt.Sprintf("%016x", random.Uint64()))
		}
		for range 4 {
			var ops []kv.Op
			for range 2000 {
				var value strings.Builder
				for value.Len() < 800 {
					value.WriteString(words[random.IntN(len(words))])
				}
				ops = append(ops, blocktest.Put(fmt.Sprintf("a/%d/%d", part+1, random.Uint32()), value.String()))
				plainSizes[part] += int64(value.Len())
			}
			testutil.RequireNoError(t, upstream.Store.Apply(chain.SealOps(ops...)))
		}
	}
	disconnect := receiver.connect(upstream, scope)
	receiver.waitForHead(chain.Head, scope)
	importedSize := receiver.Store.Acquire().GetUserBaseSize()
	if limit := plainSizes[0]/2 + plainSizes[1]; importedSize > limit || receiver.Store.Acquire().GetTable() == nil {
		t.Errorf("the snapshot takes %d bytes, expected a table and at most %d", importedSize, limit)
	}
	testutil.RequireNoError(t, receiver.TrainTable(t.Context()))
	testutil.RequireNoError(t, upstream.Store.Apply(chain.SealOps(blocktest.Put("a/last", "1"))))
	receiver.waitUntil("its base has shrunk", func() bool {
		return receiver.Store.Acquire().GetUserBaseSize() < (plainSizes[0]+plainSizes[1])/4
	})
	disconnect()
	receiver.close()
	receiver.open()
	prefixes := scope.GetPrefixes()
	if !slices.Equal(listItems(receiver.Store.Acquire(), prefixes), listItems(upstream.Store.Acquire(), prefixes)) ||
		!receiver.Store.GetScope().Equal(scope) {
		t.Error("the compressed state differs from the upstream's")
	}
}

func TestOnlyAScopedSnapshotIsBulkTraffic(t *testing.T) {
	t.Parallel()
	chain, upstream, receiver := blocktest.NewChain(), newScopedNode(t), newScopedNode(t)
	scope := system.NewScope("shop", []string{"a/"})
	testutil.RequireNoError(t, upstream.Store.Apply(chain.SealOps(blocktest.Put("a/snapshot", "1"))))
	disconnect := receiver.connect(upstream, scope)
	receiver.waitForHead(chain.Head, scope)
	testutil.RequireNoError(t, upstream.Store.Apply(chain.SealOps(blocktest.Put("a/live", "1"))))
	receiver.waitForHead(chain.Head, scope)
	disconnect()
	content := string(decompressStream(receiver.bulkData.Bytes()))
	if !strings.Contains(content, "a/snapshot") || strings.Contains(content, "a/live") {
		t.Errorf("bulk traffic = %q, expected the snapshot and no block", content)
	}
}

func TestValueLargerThanABlockArrivesWholeAndSurvivesARestart(t *testing.T) {
	t.Parallel()
	chain, upstream, receiver := blocktest.NewChain(), newScopedNode(t), newScopedNode(t)
	scope, value := system.NewScope("shop", []string{"a/"}), make([]byte, kv.MaxValueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	staged := &block.StagedReference{ID: 1}
	for part := range slices.Chunk(value, 2<<20) {
		fragment := block.Fragment{StagingID: staged.ID, PartialValue: part}
		staged.FragmentCount++
		body := &block.Body{}
		if staged.FragmentCount == kv.MaxValueSize/(2<<20) {
			fragment = block.Fragment{StagingID: staged.ID, Ops: []kv.Op{{Key: []byte("a/large"), Value: part}}}
			body.Transactions = []block.Transaction{{Modifies: true, Staged: staged}}
		}
		staged.Hash, body.Fragments = fragment.ExtendHash(staged.Hash), []block.Fragment{fragment}
		testutil.RequireNoError(t, upstream.Store.Apply(chain.SealBody(body)))
		disconnect := receiver.connect(upstream, scope)
		receiver.waitForHead(chain.Head, scope)
		disconnect()
	}
	snapshotCount := receiver.CountSnapshots()
	receiver.close()
	receiver.open()
	item, _ := receiver.Store.Acquire().GetItem(kv.User, []byte("a/large"))
	if !bytes.Equal(item.Value, value) || snapshotCount != 1 {
		t.Errorf("the value has %d of %d bytes after %d snapshots", len(item.Value), len(value), snapshotCount)
	}
}

// Voters that have lost the end of their log continue the same history with other blocks.
func TestScopedFollowerLeavesAForkedChain(t *testing.T) {
	t.Parallel()
	scope, receiver := system.NewScope("shop", []string{"a/", "b/"}), newScopedNode(t)
	lostLog, lost, keptLog, kept := newLogGenerator(1), newScopedNode(t), newLogGenerator(2), newScopedNode(t)
	for range 20 {
		testutil.RequireNoError(t, errors.Join(lost.Store.Apply(lostLog.buildBlock(t)),
			kept.Store.Apply(keptLog.buildBlock(t))))
	}
	disconnect := receiver.connect(lost, scope)
	receiver.waitForHead(lostLog.Head, scope)
	disconnect()

	next := keptLog.buildBlock(t)
	encoded, err := block.EncodeFiltered(next, &block.Body{})
	testutil.RequireNoError(t, err)
	if err := receiver.applyFilteredBlock(encoded, scope); !errors.Is(err, store.ErrDiverged) {
		t.Errorf("a block of the other chain = %v, expected %v", err, store.ErrDiverged)
	}
	// The snapshot must be beyond the contradicted position, or the follower would stay diverged.
	receiver.HasDiverged = func() bool { return true }
	disconnect = receiver.connect(kept, scope)
	testutil.RequireNoError(t, kept.Store.Apply(next))
	receiver.waitForHead(keptLog.Head, scope)
	disconnect()
	actual, expected := listItems(receiver.Store.Acquire(), nil), listItems(keptLog.model, scope.GetPrefixes())
	if !slices.Equal(actual, expected) || receiver.CountSnapshots() != 2 {
		t.Errorf("items after %d snapshots = %q, expected %q", receiver.CountSnapshots(), actual, expected)
	}
}

func TestFilterSendsOnlyTheTokensThatOverlapTheScope(t *testing.T) {
	selection := newFilter(system.NewScope("shop", []string{"a/", "b/"}))
	for _, test := range []struct{ stored, expected *system.Token }{
		{&system.Token{Admin: true}, &system.Token{Admin: true}},
		{&system.Token{ReadPrefixes: []string{secret}, WritePrefixes: []string{"a0"}}, nil},
		{
			&system.Token{ReadPrefixes: []string{""}},
			&system.Token{ReadPrefixes: []string{"a/", "b/"}, WritesOnlyInScope: true},
		},
		{
			&system.Token{ReadPrefixes: []string{secret}, WritePrefixes: []string{secret, "b/x"}},
			&system.Token{WritePrefixes: []string{"b/x"}},
		},
		{
			&system.Token{WritePrefixes: []string{"b/x"}},
			&system.Token{WritePrefixes: []string{"b/x"}, WritesOnlyInScope: true},
		},
		{&system.Token{Join: "shop"}, &system.Token{Join: "shop"}},
		{&system.Token{Join: "partner", JoinPrefixes: []string{"a/"}}, nil},
	} {
		var actual *system.Token
		for _, op := range selection.filterOps([]kv.Op{system.Tokens.Put("hash", *test.stored)}) {
			token, err := system.Tokens.Decode(kv.Item{Value: op.Value})
			testutil.RequireNoError(t, err)
			actual = &token
		}
		if !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("token %+v is sent as %+v, expected %+v", test.stored, actual, test.expected)
		}
	}
}

func TestScopedUpstreamDoesNotCompleteTheRightsOfAFilteredToken(t *testing.T) {
	selection := newFilter(system.NewScope("shop", []string{"a/"}))
	selection.isSourceScoped = true
	for _, expected := range []bool{false, true} {
		token := system.Token{ReadPrefixes: []string{"a/"}, WritesOnlyInScope: expected}
		if selection.narrowToken(&token); token.WritesOnlyInScope != expected {
			t.Errorf("WritesOnlyInScope = %t, expected %t", token.WritesOnlyInScope, expected)
		}
	}
}

func TestScopedUpstreamCoversOnlyItsOwnKeysAndSite(t *testing.T) {
	own := system.NewScope("shop", []string{"a/", "b/"})
	for needed, expected := range map[*system.Scope]errcode.Code{
		own: "", system.NewScope("shop", []string{"a/x"}): "",
		nil: errcode.NotStored, system.NewScope("shop", []string{"a/", "c/"}): errcode.NotStored,
		system.NewScope("shop", []string{"a"}):     errcode.NotStored,
		system.NewScope("partner", []string{"a/"}): errcode.NotStored,
	} {
		if err := cmp.Or(CheckCoverage(nil, needed), CheckCoverage(own, needed)); errcode.Of(err) != expected {
			t.Errorf("coverage of %v = %v, expected code %q", needed, err, expected)
		}
	}
}

// A filtered block states its hash. If a peer could send one, it could attach any body to a signed hash.
func TestFilteredBlocksStayOutOfFullStores(t *testing.T) {
	t.Parallel()
	source := blocktest.NewChain().SealOps(blocktest.Put("a/key", "value"))
	encoded, err := block.EncodeFiltered(source, &block.Body{Transactions: []block.Transaction{{Modifies: true}}})
	testutil.RequireNoError(t, err)
	filtered, err := block.CompressFiltered(encoded)
	testutil.RequireNoError(t, err)
	if filtered.Position() != source.Position() {
		t.Errorf("position = %+v, expected %+v", filtered.Position(), source.Position())
	}
	full, scoped, scope := newScopedNode(t), newScopedNode(t), system.NewScope("shop", []string{"a/"})
	_, parseErr := block.Parse(filtered.Bytes())
	if parseErr == nil || filtered.Verify(blocktest.Key{}) == nil || full.Store.Apply(filtered) == nil {
		t.Error("a filtered block has passed for one of the cluster")
	}

	testutil.RequireNoError(t, full.Store.Apply(source))
	disconnect := scoped.connect(full, scope)
	scoped.waitForHead(source.Position(), scope)
	disconnect()
	next := block.Seal(source.Position(), source.Term, source.Time, &block.Body{}, blocktest.Key{})
	if scoped.Store.Apply(next) == nil {
		t.Error("a scoped store has applied a block that is not filtered")
	}
	// A restore from such a directory would lose every other key.
	if err := store.Inspect(scoped.directory+"/store", nil); !errors.Is(err, store.ErrScoped) {
		t.Errorf("Inspect = %v, expected %v", err, store.ErrScoped)
	}
}

// FuzzScopedStream gives arbitrary inner frames to a follower. Whatever it accepts must open again.
func FuzzScopedStream(f *testing.F) {
	log, upstream, scope := newLogGenerator(1), newScopedNode(f), system.NewScope("shop", []string{"a/", "b/"})
	receiver := newScopedNode(f)
	disconnect := func() []byte { return nil }
	for count := range 24 {
		testutil.RequireNoError(f, upstream.Store.Apply(log.buildBlock(f)))
		if count == 16 {
			disconnect = receiver.connect(upstream, scope)
			receiver.waitForHead(log.Head, scope)
		}
	}
	receiver.waitForHead(log.Head, scope)
	f.Add(decompressStream(disconnect()))
	f.Fuzz(func(t *testing.T, content []byte) {
		var outer bytes.Buffer
		writer := newCompressedWriter(&outer)
		_, err := writer.encoder.Write(content)
		testutil.RequireNoError(t, errors.Join(err, writer.flush()))
		fuzzed := newScopedNode(t)
		readOuter := func() (Frame, error) { return ReadFrame(&outer) }
		if fuzzed.readScopedStream(t.Context(), &Session{}, readOuter, scope, false) == nil {
			t.Error("a stream without an end has ended without an error")
		}
		head := fuzzed.Store.Head()
		fuzzed.close()
		if fuzzed.open(); fuzzed.Store.Head() != head {
			t.Errorf("head after a restart = %+v, expected %+v", fuzzed.Store.Head(), head)
		}
	})
}
