package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"sync"

	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// verification is one comparison, shared by everyone who asks while it runs.
type verification struct {
	index uint64
	sites []*site
	// digests parallels sites. An entry without a Digest is not comparable.
	digests        []apitypes.SiteDigest
	requesterCount int
	cancel         context.CancelFunc
	done           chan struct{}
}

// VerifyState compares the digests of every site's state at one index. It returns
// once all have answered or failed, or when ctx ends.
func (f *Fleet) VerifyState(ctx context.Context) (apitypes.VerifyResult, error) {
	run, err := f.joinVerification()
	if err != nil {
		return apitypes.VerifyResult{}, err
	}
	select {
	case <-run.done:
	case <-ctx.Done():
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run.requesterCount--
	if run.requesterCount == 0 {
		f.endVerificationLocked(run)
	}
	return run.compareDigests(), nil
}

func (f *Fleet) joinVerification() (*verification, error) {
	current, err := f.loadRoster()
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.verification == nil {
		if !f.addTaskLocked() {
			return nil, errClosed
		}
		ctx, cancel := context.WithCancel(f.lifetime)
		f.verification = &verification{
			index: f.config.Store.Head().Index, sites: current.sites,
			digests: make([]apitypes.SiteDigest, len(current.sites)),
			cancel:  cancel, done: make(chan struct{}),
		}
		go f.collectDigests(ctx, f.verification)
	}
	f.verification.requesterCount++
	return f.verification, nil
}

func (f *Fleet) endVerificationLocked(run *verification) {
	run.cancel()
	if f.verification == run {
		f.verification = nil
	}
}

func (f *Fleet) collectDigests(ctx context.Context, run *verification) {
	defer f.tasks.Done()
	var calls sync.WaitGroup
	for i := 0; i < len(run.sites) && ctx.Err() == nil; i++ {
		finishCall := f.waitForTurn(ctx, true)
		calls.Go(func() {
			defer finishCall()
			digest := f.fetchDigest(ctx, run.sites[i], run.index)
			f.mutex.Lock()
			defer f.mutex.Unlock()
			run.digests[i] = digest
		})
	}
	calls.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endVerificationLocked(run)
	close(run.done)
}

func (f *Fleet) fetchDigest(ctx context.Context, target *site, index uint64) apitypes.SiteDigest {
	response, err := f.callSite(ctx, target, request{method: methodDigest, index: index})
	if err == nil {
		digest := apitypes.SiteDigest{
			KeyCount: response.Uvarint(), Digest: hex.EncodeToString(response.Fixed(sha256.Size)),
		}
		if err = response.Finish(); err == nil {
			return digest
		}
	}
	return apitypes.SiteDigest{Reason: describeFailure(err)}
}

func (v *verification) compareDigests() apitypes.VerifyResult {
	reference := v.chooseReference()
	result := apitypes.VerifyResult{
		Index: v.index, Verdict: apitypes.VerdictEqual, Digest: reference.Digest, KeyCount: reference.KeyCount,
		Sites: slices.Clone(v.digests),
	}
	for i := range result.Sites {
		digest := &result.Sites[i]
		digest.Name = v.sites[i].name
		switch digest.Digest {
		case "":
			digest.Verdict, digest.Reason = apitypes.VerdictIncomplete, cmp.Or(digest.Reason, describeFailure(nil))
		case reference.Digest:
			digest.Verdict = apitypes.VerdictEqual
		default:
			digest.Verdict = apitypes.VerdictDifferent
		}
		if digest.Verdict != apitypes.VerdictEqual && result.Verdict != apitypes.VerdictDifferent {
			result.Verdict = digest.Verdict
		}
	}
	return result
}

// chooseReference returns the digest of the most voters; replicas break a tie.
func (v *verification) chooseReference() (reference apitypes.SiteDigest) {
	weights := map[string]int{}
	for i, digest := range v.digests {
		if digest.Digest == "" {
			continue
		}
		weights[digest.Digest]++
		if v.sites[i].role == peer.Voter {
			weights[digest.Digest] += len(v.sites)
		}
		if weights[digest.Digest] > weights[reference.Digest] {
			reference = digest
		}
	}
	return reference
}
