package fleet

import (
	"bytes"
	"context"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// copyCheckInterval is how long a change waits if a call to the voter was in progress.
	copyCheckInterval = 250 * time.Millisecond
	copyRetryInterval = 2 * time.Second
	// copyRefreshInterval is how long a voter that has lost its data directory lacks a copy.
	copyRefreshInterval = 30 * time.Second
	// maxCopySize holds the most renderers of a node, with the longest names and prefixes.
	maxCopySize = 2 << 20
)

// RendererRegistry is the local node's registered renderers, in an encoding of its own.
type RendererRegistry interface {
	MergeRenderers(copies [][]byte) error
	// ExportRenderers returns nil while there is nothing to keep.
	ExportRenderers() (content []byte, changed <-chan struct{})
}

// sentCopy is the last attempt to give a voter its copy.
type sentCopy struct {
	content   []byte
	repeatsAt time.Time
}

// ReplicateRenderers merges the voters' copies into registry, and then keeps those current until ctx ends.
// So a node that loses its data directory still knows a renderer that no longer reports.
func (f *Fleet) ReplicateRenderers(ctx context.Context, registry RendererRegistry) {
	for delay := copyCheckInterval / 5; ; delay = min(2*delay, copyRetryInterval) {
		if copies, isMajority := f.fetchCopies(ctx); isMajority && registry.MergeRenderers(copies) == nil {
			break
		} else if !syncutil.Sleep(ctx, delay) {
			return
		}
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	// Each voter has at most one call at a time, which holds its token, so copies arrive in order.
	tokens := map[string]chan sentCopy{}
	_, changed := registry.ExportRenderers()
	syncutil.Repeat(ctx, copyCheckInterval, changed, func() {
		content, _ := registry.ExportRenderers()
		if content == nil {
			return
		}
		for _, voter := range f.config.ListVoters() {
			token := tokens[voter.Name]
			if token == nil {
				token = make(chan sentCopy, 1)
				tokens[voter.Name] = token
				token <- sentCopy{}
			}
			select {
			case last := <-token:
				senders.Go(func() { token <- f.sendCopy(ctx, voter, content, last) })
			default:
			}
		}
	})
}

func (f *Fleet) sendCopy(ctx context.Context, voter system.Site, content []byte, last sentCopy) sentCopy {
	if voter.Name == f.config.Name || bytes.Equal(content, last.content) && time.Now().Before(last.repeatsAt) {
		return last
	}
	_, err := f.callVoter(ctx, voter, request{method: methodStoreRenderers, content: content})
	if err != nil && errcode.Of(err) != errcode.InvalidRequest {
		return sentCopy{content, time.Now().Add(copyRetryInterval)}
	}
	return sentCopy{content, time.Now().Add(copyRefreshInterval)}
}

// fetchCopies asks every voter. Once a majority has answered, the others get copyCheckInterval more.
func (f *Fleet) fetchCopies(ctx context.Context) (copies [][]byte, isMajority bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := f.config.ListVoters()
	results := make(chan callResult, len(voters))
	for _, voter := range voters {
		go func() {
			response, err := f.callVoter(ctx, voter, request{method: methodLoadRenderers})
			results <- callResult{response: response, err: err}
		}()
	}
	for range voters {
		if result := <-results; result.err == nil {
			copies = append(copies, result.response.Bytes())
		}
		if !isMajority && len(copies) > len(voters)/2 {
			isMajority = true
			time.AfterFunc(copyCheckInterval, cancel)
		}
	}
	return copies, isMajority
}

func (f *Fleet) callVoter(ctx context.Context, voter system.Site, r request) (*wire.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout)
	defer cancel()
	target := &site{enrolment: enrolment{name: voter.Name, address: voter.Address, role: peer.Voter}}
	return f.callDirectly(ctx, target, r)
}

// serveCopy stores or appends the copy of the node called owner.
func (f *Fleet) serveCopy(response []byte, owner string, r request) ([]byte, error) {
	if len(r.content) > maxCopySize {
		return nil, errcode.New(errcode.TooLarge, "the renderers take %d bytes, over the limit of %d",
			len(r.content), maxCopySize)
	}
	if f.config.RendererDirectory == "" {
		return nil, errcode.New(errcode.NotFound, "%s is not a voter", f.config.Name)
	}
	f.copyMutex.Lock()
	defer f.copyMutex.Unlock()
	path := filepath.Join(f.config.RendererDirectory, url.PathEscape(owner)+".json")
	stored, err := fsutil.ReadOptionalFile(path)
	if r.method == methodLoadRenderers {
		return wire.AppendBytes(response, stored), err
	} else if bytes.Equal(stored, r.content) {
		return response, nil
	}
	if err := fsutil.CreateDirectory(f.config.RendererDirectory); err != nil {
		return nil, err
	}
	return response, fsutil.WriteFileAtomic(path, r.content, 0o600)
}
