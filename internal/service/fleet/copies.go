package fleet

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/fsutil"
	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/wire"
)

const (
	// copyCheckInterval is how long a change waits if a call to the voter was in progress.
	copyCheckInterval = 250 * time.Millisecond
	copyRetryInterval = 2 * time.Second
	// copyRefreshInterval is how long a voter that has lost its data directory lacks a copy.
	copyRefreshInterval = 30 * time.Second
	// maxCopySize holds the most renderers of a node, and the most followers with a few renderers each.
	maxCopySize = 8 << 20
)

// StoredRegistry is the local node's registered renderers and followers, in an encoding of its own.
type StoredRegistry interface {
	MergeRegistry(copies [][]byte) error
	// ExportRegistry returns nil while there is nothing to keep.
	ExportRegistry() (content []byte, changed <-chan struct{})
}

// sentCopy is the last attempt to give a voter its copy.
type sentCopy struct {
	content   []byte
	repeatsAt time.Time
}

// ReplicateRegistry merges the voters' copies into registry, and then keeps those current until ctx ends.
// So a node that loses its data directory still knows a renderer or a follower that no longer reports.
func (f *Fleet) ReplicateRegistry(ctx context.Context, registry StoredRegistry) {
	for delay := copyCheckInterval / 5; ; delay = min(2*delay, copyRetryInterval) {
		if copies, isMajority := f.fetchCopies(ctx); isMajority && registry.MergeRegistry(copies) == nil {
			break
		} else if !syncutil.Sleep(ctx, delay) {
			return
		}
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	// Each voter has at most one call at a time, which holds its token, so copies arrive in order.
	tokens := map[string]chan sentCopy{}
	_, changed := registry.ExportRegistry()
	syncutil.Repeat(ctx, copyCheckInterval, changed, func() {
		content, _ := registry.ExportRegistry()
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
	_, err := f.callVoter(ctx, voter, request{method: methodStoreCopy, content: content})
	if err != nil && errcode.Of(err) != errcode.InvalidRequest {
		return sentCopy{content, time.Now().Add(copyRetryInterval)}
	}
	return sentCopy{content, time.Now().Add(copyRefreshInterval)}
}

func (f *Fleet) fetchCopies(ctx context.Context) (copies [][]byte, isMajority bool) {
	responses, isMajority := f.callMajority(ctx, request{method: methodLoadCopy}, copyCheckInterval)
	for _, response := range responses {
		copies = append(copies, response.Bytes())
	}
	return copies, isMajority
}

// callMajority asks every voter. Once a majority has answered, the others get gracePeriod more.
func (f *Fleet) callMajority(
	ctx context.Context, r request, gracePeriod time.Duration,
) (responses []*wire.Reader, isMajority bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters := f.config.ListVoters()
	results := make(chan callResult, len(voters))
	for _, voter := range voters {
		go func() {
			response, err := f.callVoter(ctx, voter, r)
			results <- callResult{response: response, err: err}
		}()
	}
	for range voters {
		if result := <-results; result.err == nil {
			responses = append(responses, result.response)
		}
		if !isMajority && len(responses) > len(voters)/2 {
			isMajority = true
			time.AfterFunc(gracePeriod, cancel)
		}
	}
	return responses, isMajority
}

func (f *Fleet) callVoter(ctx context.Context, voter system.Site, r request) (*wire.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout)
	defer cancel()
	if f.needsTunnel.Load() {
		result := f.callThroughTunnel(ctx, newVoterTarget(voter), r)
		return result.response, result.err
	}
	return f.callDirectly(ctx, newVoterTarget(voter), r)
}

// serveCopy stores or appends the copy of the node called owner.
func (f *Fleet) serveCopy(response []byte, owner string, r request) ([]byte, error) {
	if len(r.content) > maxCopySize {
		return nil, errcode.New(errcode.TooLarge, "the registry takes %d bytes, over the limit of %d",
			len(r.content), maxCopySize)
	}
	if f.config.CopyDirectory == "" {
		return nil, errcode.New(errcode.NotFound, "%s is not a voter", f.config.Name)
	}
	f.copyMutex.Lock()
	defer f.copyMutex.Unlock()
	path := f.buildCopyPath(owner)
	stored, err := fsutil.ReadOptionalFile(path)
	if r.method == methodLoadCopy {
		return wire.AppendBytes(response, stored), err
	} else if f.loadCopiesLocked() == nil { // After a failure, the next attempt reads the file.
		f.heldCopies[owner] = parseCopy(r.content)
	}
	if bytes.Equal(stored, r.content) {
		return response, nil
	}
	if err := fsutil.CreateDirectory(f.config.CopyDirectory); err != nil {
		return nil, err
	}
	return response, fsutil.WriteFileAtomic(path, r.content, 0o600)
}
