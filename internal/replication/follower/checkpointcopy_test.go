package follower_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/block/blocktest"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/servicetest"
	"github.com/hulvane/epilog/internal/transport/auth"
)

// flippingWriter changes the last byte of each large write.
type flippingWriter struct{ http.ResponseWriter }

func (w flippingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w flippingWriter) Write(data []byte) (int, error) {
	if len(data) >= 64<<10 {
		data = bytes.Clone(data)
		data[len(data)-1] ^= 1
	}
	return w.ResponseWriter.Write(data)
}

// addLargeCheckpoint waits until the follower has a checkpoint whose changes are large enough to copy.
func (f *fixture) addLargeCheckpoint(round int) {
	var index uint64
	for i := range 10 {
		index = f.upstream.CommitOps(blocktest.Put(fmt.Sprint("key", i%2), strings.Repeat(fmt.Sprint(round), 1<<20)))
	}
	f.upstream.RequestCheckpoint(f.upstream.Store.Head().Sequence)
	f.upstream.WaitUntil("the follower has the certified checkpoint", func() bool {
		checkpoint, found := f.receiver.Store.CertifiedCheckpoint()
		return found && checkpoint.Manifest.Position.Index >= index
	})
}

func TestFollowerCopiesACheckpointOrComputesIt(t *testing.T) {
	for name, serveCopy := range map[string]func(http.Handler, http.ResponseWriter, *http.Request){
		"intact": http.Handler.ServeHTTP,
		"wrong bytes": func(upstream http.Handler, writer http.ResponseWriter, request *http.Request) {
			upstream.ServeHTTP(flippingWriter{writer}, request)
		},
		"previous release": func(upstream http.Handler, writer http.ResponseWriter, request *http.Request) {
			request.URL.Path = follower.PathPrefix + "unknown"
			upstream.ServeHTTP(writer, request)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			f := newFixture(t, time.Hour, nil, func(upstream http.Handler) http.Handler {
				return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if request.URL.Path != follower.PathPrefix+follower.MethodCheckpoint {
						upstream.ServeHTTP(writer, request)
						return
					}
					requestCount.Add(1)
					serveCopy(upstream, writer, request)
				})
			})
			f.copiesCheckpoints = true
			f.startRunner()
			f.waitUntilCurrent()
			f.runner.AssumeNearUpstream(servicetest.Name)
			// At most one of two consecutive checkpoints is computed as a check.
			for round := 0; round < 2 && requestCount.Load() == 0; round++ {
				f.addLargeCheckpoint(round)
			}
			stored := f.receiver.Store
			testutil.RequireNoError(t, errors.Join(stored.VerifyChunks(t.Context()), stored.CheckCheckpoints()))
			// The counter follows the commit.
			f.upstream.WaitUntil("the copy is counted", func() bool {
				return stored.Stats().CheckpointsCopied > 0 == (name == "intact")
			})
			if requestCount.Load() == 0 || f.receiver.CountSnapshots() > 0 {
				t.Errorf("%d requests and %d snapshots, expected some and none", requestCount.Load(),
					f.receiver.CountSnapshots())
			}
		})
	}
}

func TestUpstreamRefusesCopiesBeyondItsBudget(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	stored := f.upstream.Store
	request := follower.CheckpointRequest{UpstreamName: servicetest.Name}
	for _, hash := range []*block.Hash{&request.BaseHash, &request.ManifestHash} {
		index := f.upstream.CommitOps(blocktest.Put("key", strings.Repeat("v", 100<<10)))
		f.upstream.RequestCheckpoint(stored.Head().Sequence - 1)
		f.waitForCheckpoint(index)
		checkpoint, _ := stored.CertifiedCheckpoint()
		*hash, request.MaxSize = checkpoint.Manifest.Hash(), 1<<20
	}
	authority, err := auth.NewAuthority()
	testutil.RequireNoError(t, err)
	credentials, err := authority.Issue(servicetest.Name, peer.Voter)
	testutil.RequireNoError(t, err)
	source := follower.NewSource(follower.SourceConfig{
		Name: servicetest.Name, Store: stored, CheckReady: f.upstream.CheckReady, Staleness: f.upstream.Staleness,
		GetAuthorities: credentials.GetAuthorities,
	})
	source.SetCopyBudget(150 << 10)
	for _, expected := range []errcode.Code{"", errcode.Overloaded} {
		if err := source.ServeCheckpoint(t.Context(), request, io.Discard); errcode.Of(err) != expected {
			t.Errorf("error = %v, expected code %q", err, expected)
		}
	}
}

func TestAnotherNodeBehindABalancerSendsNoCheckpoint(t *testing.T) {
	f := newFixture(t, time.Hour, nil, keepHandler)
	f.startRunner()
	f.waitUntilCurrent()
	caller, err := f.upstream.Service.Authenticate(t.Context(), servicetest.AdminToken)
	testutil.RequireNoError(t, err)
	for name, expected := range map[string]errcode.Code{servicetest.Name: "", "another": errcode.NotFound} {
		var output bytes.Buffer
		request := fmt.Appendf(nil, `{"sequence": 1000000, "upstream_name": %q}`, name)
		testutil.RequireNoError(t,
			f.upstream.Service.ServeFollower(t.Context(), caller, follower.MethodCheckpoint, request, &output, &output))
		if frame, err := follower.ReadFrame(&output); errcode.Of(err) != expected ||
			err == nil && frame.Kind != follower.FrameUnavailable {
			t.Errorf("%s: frame of kind %d and error %v, expected code %q", name, frame.Kind, err, expected)
		}
	}
}
