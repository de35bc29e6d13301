package follower

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

type countingVerifier struct{ count *atomic.Int64 }

func (v countingVerifier) VerifyBlock(signed *block.Block) error {
	v.count.Add(1)
	return blocktest.Key{}.VerifyBlock(signed)
}

type forgingSigner struct{}

func (forgingSigner) Sign(block.Hash) []byte { return []byte("forged") }

func sealBlocks(count int) (blocks []*block.Block) {
	chain := blocktest.NewChain()
	for number := range count {
		blocks = append(blocks, chain.SealOps(blocktest.Put(fmt.Sprint("key", number), "value")))
	}
	return blocks
}

func encodeBlockFrames(t *testing.T, blocks []*block.Block) []byte {
	var encoded bytes.Buffer
	for _, sent := range blocks {
		testutil.RequireNoError(t, WriteFrame(&encoded, FrameBlocks, wire.AppendBytes(nil, sent.Bytes())))
	}
	return encoded.Bytes()
}

// receiveBacklog lets n read a stream over TLS whose backlog is in the socket before the first block is read. The
// upstream then stays silent. It returns once the stream has failed, or a watcher has seen lastSequence.
func receiveBacklog(t *testing.T, n *scopedNode, backlog []byte, lastSequence uint64) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	helloRead, backlogWritten := make(chan struct{}), make(chan struct{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		controller := http.NewResponseController(writer)
		testutil.RequireNoError(t, errors.Join(WriteJSONFrame(writer, FrameHello, Hello{}), controller.Flush()))
		<-helloRead
		_, err := writer.Write(backlog)
		testutil.RequireNoError(t, errors.Join(err, controller.Flush()))
		close(backlogWritten)
		<-ctx.Done()
	}))
	t.Cleanup(server.Close)
	runner := NewRunner(Config{
		Receiver: n, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, Proxy: http.ProxyURL(nil),
		GetToken: func() string { return "" }, AcceptHello: func(Hello) error {
			close(helloRead)
			<-backlogWritten
			return nil
		},
	})
	base := &url.URL{Scheme: "https", Host: server.Listener.Addr().String()}
	result := make(chan error, 1)
	changed := n.Store.Changed()
	go func() {
		result <- n.Receive(ctx, &Session{runner: runner, endpoint: runner.newEndpoint(0, base, netip.Addr{})})
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-changed:
		}
		if changed = n.Store.Changed(); n.Store.Head().Sequence >= lastSequence {
			cancel()
			<-result
			return nil
		}
	}
}

func TestBacklogTakesFewSignatureChecksAndDoesNotWaitForAPartialFrame(t *testing.T) {
	t.Parallel()
	const blockCount = 40
	var checkCount atomic.Int64
	n := newScopedNode(t)
	n.Verifier = countingVerifier{&checkCount}
	backlog := encodeBlockFrames(t, sealBlocks(blockCount+1))
	testutil.RequireNoError(t, receiveBacklog(t, n, backlog[:len(backlog)-1], blockCount))
	if count := checkCount.Load(); count == 0 || count > blockCount/4 {
		t.Errorf("%d signature checks for %d blocks, expected 1 to %d", count, blockCount, blockCount/4)
	}
}

func TestBatchIsAppliedOnlyUpToAForgedBlock(t *testing.T) {
	t.Parallel()
	const blockCount = 6
	for forgedIndex := range blockCount {
		n, blocks := newScopedNode(t), sealBlocks(blockCount)
		n.Verifier = blocktest.Key{}
		replaced := blocks[forgedIndex]
		body, err := sealBlocks(blockCount + 1)[blockCount].DecodeBody()
		testutil.RequireNoError(t, err)
		blocks[forgedIndex] = block.SealWithStamp(replaced.Previous(), replaced.Term, replaced.Stamp, body,
			forgingSigner{})
		err = receiveBacklog(t, n, encodeBlockFrames(t, blocks), blockCount)
		if head := n.Store.Head(); err == nil || head != replaced.Previous() {
			t.Errorf("with block %d forged the head is %d and the error %v, expected %d and an error", forgedIndex+1,
				head.Sequence, err, forgedIndex)
		}
	}
}

func TestBlocksBeforeAnErrorFrameAreApplied(t *testing.T) {
	t.Parallel()
	const blockCount = 3
	n, backlog := newScopedNode(t), bytes.NewBuffer(encodeBlockFrames(t, sealBlocks(blockCount)))
	n.Verifier = blocktest.Key{}
	testutil.RequireNoError(t, WriteError(backlog, errUnknownAuthorities))
	err := receiveBacklog(t, n, backlog.Bytes(), blockCount+1)
	if head := n.Store.Head(); err == nil || head.Sequence != blockCount {
		t.Errorf("the head is %d and the error %v, expected %d and an error", head.Sequence, err, blockCount)
	}
}

func TestScopedStreamThatIsBehindSharesTheFilteredBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = maxFilteredLag / 2
	upstream, current, behind := newScopedNode(t), newScopedNode(t), newScopedNode(t)
	scope, blocks := system.NewScope("shop", []string{"key1"}), sealBlocks(blockCount)
	testutil.RequireNoError(t, upstream.Store.Apply(blocks[0]))
	defer current.connect(upstream, scope)()
	disconnect := behind.connect(upstream, scope)
	current.waitForHead(blocks[0].Position(), scope)
	behind.waitForHead(blocks[0].Position(), scope)
	disconnect()
	for _, next := range blocks[1:] {
		testutil.RequireNoError(t, upstream.Store.Apply(next))
	}
	current.waitForHead(upstream.Store.Head(), scope)
	expected := upstream.source.Stats().FilteredBlockCount
	defer behind.connect(upstream, scope)()
	behind.waitForHead(upstream.Store.Head(), scope)
	if actual := upstream.source.Stats().FilteredBlockCount; actual != expected {
		t.Errorf("%d blocks were filtered again, expected none", actual-expected)
	}
}

func TestReturningScopedStreamLeavesFewLargeBlocksInMemory(t *testing.T) {
	t.Parallel()
	upstream, chain := newScopedNode(t), blocktest.NewChain()
	group, leave := upstream.source.joinGroup(system.NewScope("shop", []string{"key"}))
	defer leave()
	var blocks []*block.Block
	for number := range maxFilteredLag / 2 {
		var value strings.Builder
		for isLarge := number/maxLargeLag%2 == 0; isLarge && value.Len() < 4*maxSmallFilteredSize; {
			value.WriteString(rand.Text())
		}
		blocks = append(blocks, chain.SealOps(blocktest.Put("key", value.String())))
	}
	var results []weak.Pointer[filteredBlock]
	for range 2 { // The current stream, and then the one that returns.
		stream := &scopedStream{source: upstream.source, group: group}
		for _, source := range blocks {
			filtered, err := stream.getFilteredBlock(source, true)
			testutil.RequireNoError(t, err)
			if filtered.isLarge() {
				results = append(results, weak.Make(filtered))
			}
		}
	}
	runtime.GC()
	isFreed := func(result weak.Pointer[filteredBlock]) bool { return result.Value() == nil }
	retained := slices.DeleteFunc(results, isFreed)
	if len(results) == 0 || len(retained) > maxLargeLag {
		t.Errorf("%d of %d large blocks are retained, expected at most %d", len(retained), len(results), maxLargeLag)
	}
}
