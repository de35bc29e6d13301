package fleet

import (
	"reflect"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

func buildFollower(now time.Time, renderers ...apitypes.Renderer) registry.Follower {
	return registry.Follower{
		Site: "shop", Name: "server", Instance: 1 << 63, Timeout: time.Minute, StartedAt: now.Add(-time.Hour),
		HeardAt: now.Add(-time.Second), HasTwin: true, Report: &apitypes.Status{AppliedIndex: 7, Renderers: renderers},
		EarlierStarts: []registry.EarlierStart{{Instance: 5, Lead: time.Minute}},
		EncodedFiles:  registry.EncodeFiles([]registry.RenderedFile{{Output: "host:/map"}}),
		Digests:       []registry.Digest{{RequestID: 3, Prefixes: []string{"a/"}, KeyCount: 2, Hash: "ab"}},
	}
}

func TestFollowersKeepTheirAgesOnAnotherClock(t *testing.T) {
	sentAt, receivedAt := time.Unix(1e9, 0), time.Unix(5, 0)
	renderer := apitypes.Renderer{Output: "host:/map", Prefix: []byte("\xff/"), Index: 6, Ephemeral: time.Minute}
	decoded, err := DecodeFollowers(EncodeFollowers([]registry.Follower{buildFollower(sentAt, renderer)}, sentAt),
		receivedAt)
	testutil.RequireNoError(t, err)
	if expected := []registry.Follower{buildFollower(receivedAt, renderer)}; !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v, expected %+v", decoded, expected)
	}
}

func TestOversizedFollowerFailsEveryRenderWait(t *testing.T) {
	now := time.Now()
	oversized := buildFollower(now, apitypes.Renderer{Prefix: make([]byte, maxEntrySize), Index: 7})
	decoded, err := DecodeFollowers(EncodeFollowers([]registry.Follower{oversized}, now), now)
	testutil.RequireNoError(t, err)
	if findPendingRenderer(decoded[0].Report, &apitypes.WaitQuery{Index: 7, RenderPrefix: new("any/")}) == nil {
		t.Errorf("renderers = %+v, expected one that is pending", decoded[0].Report.Renderers)
	}
}

func FuzzDecodeFollowers(f *testing.F) {
	now := time.Now()
	plain, _ := wire.Decompress(nil, EncodeFollowers([]registry.Follower{buildFollower(now)}, now), maxFollowersSize)
	f.Add(plain)
	f.Fuzz(func(t *testing.T, plain []byte) {
		followers, err := DecodeFollowers(wire.Compress(plain), now)
		if err != nil {
			return
		}
		for _, entry := range registry.Merge(followers, now) {
			entry.ListFiles()
			if entry.HeardAt.After(now) {
				t.Errorf("follower %q was heard in the future", entry.Name)
			}
			apitypes.Marshal(describeFollower(&entry, now))
		}
	})
}
