package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// maxVerifyAttempts allows one repetition at a newer index, for a site that has repaired itself
// with a snapshot beyond the first.
const maxVerifyAttempts = 2

const reasonNoReference = "no voter's digest is there to compare with"

// verification is one comparison, shared by everyone who asks while it runs and its index is the newest.
type verification struct {
	// key identifies sites in Fleet.verifications.
	key string
	digestPoint
	// sites holds the selected sites and the voters, which are the reference.
	sites     []*site
	followers followerDigests
	// digests parallels sites. An entry without a Digest is not comparable.
	digests          []apitypes.SiteDigest
	isIndexCompacted bool
	requesterCount   int
	cancel           context.CancelFunc
	done             chan struct{}
}

// VerifyState compares the digests of the selected sites' states at one index with
// the voters'. It returns once all have answered or failed, or when ctx ends. With isFull the digests
// cover every value; see digestPoint.
func (f *Fleet) VerifyState(
	ctx context.Context, selector apitypes.SiteSelector, isFull bool,
) (apitypes.VerifyResult, error) {
	current, selected, err := f.loadSelection(selector)
	if err != nil {
		return apitypes.VerifyResult{}, err
	}
	for attempt := 1; ; attempt++ {
		run, err := f.joinVerification(current, &selected, isFull)
		if err != nil {
			return apitypes.VerifyResult{}, err
		}
		syncutil.Wait(ctx, run.done)
		f.mutex.Lock()
		run.requesterCount--
		if run.requesterCount == 0 {
			f.endVerificationLocked(run)
		}
		result := run.compareDigests(selected.required, selector.CountNeeded(len(selected.required)))
		isRepeatable := run.isIndexCompacted && result.Verdict == apitypes.VerdictIncomplete
		f.mutex.Unlock()
		if !isRepeatable || attempt == maxVerifyAttempts || ctx.Err() != nil {
			result.Maintenance = selected.exemptNames
			return result, nil
		}
	}
}

func (f *Fleet) joinVerification(current *roster, selected *selection, isFull bool) (*verification, error) {
	sites, start := mergeSites(current.voters, selected.required), time.Now()
	query := selected.newCensusQuery(current, selected.required,
		func(madeAt time.Time, _ uint64) bool { return !madeAt.Before(start) })
	query.polledSince = start
	first := f.takeCensus(query)
	var key strings.Builder
	for _, s := range selected.required {
		fmt.Fprintln(&key, s.name, selected.wholeSites[s.siteName])
	}
	var point digestPoint
	if point.index, point.checkpoint = f.config.Store.GetDigestPoint(); isFull {
		point.checkpoint = 0
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	run := f.verifications[key.String()]
	if run == nil || run.digestPoint != point {
		if !f.addTaskLocked() {
			return nil, errClosed
		}
		ctx, cancel := context.WithCancel(f.lifetime)
		run = &verification{
			key: key.String(), digestPoint: point, sites: sites,
			digests: make([]apitypes.SiteDigest, len(sites)), cancel: cancel, done: make(chan struct{}),
			followers: followerDigests{
				census: first, byInstance: map[uint64]registry.Digest{}, references: map[string]string{},
			},
		}
		f.verifications[run.key] = run
		go f.collectDigests(ctx, run, query)
	}
	run.requesterCount++
	return run, nil
}

func (f *Fleet) endVerificationLocked(run *verification) {
	run.cancel()
	if f.verifications[run.key] == run {
		delete(f.verifications, run.key)
	}
}

func (f *Fleet) collectDigests(ctx context.Context, run *verification, query *censusQuery) {
	defer f.tasks.Done()
	// The digests of scopes need those of the followers and the voters, but must not wait for a silent replica.
	var calls, prerequisites sync.WaitGroup
	prerequisites.Go(func() { f.collectFollowerDigests(ctx, run, query) })
	for i := 0; i < len(run.sites) && ctx.Err() == nil; i++ {
		group := &calls
		if run.sites[i].role == peer.Voter {
			group = &prerequisites
		}
		group.Go(func() {
			digest, err := f.fetchDigest(ctx, run.sites[i],
				request{method: methodDigest, index: run.index, limit: run.checkpoint})
			f.mutex.Lock()
			defer f.mutex.Unlock()
			if err != nil {
				digest = apitypes.SiteDigest{Reason: describeFailure(err)}
			}
			run.digests[i], run.isIndexCompacted = digest, run.isIndexCompacted || errcode.Of(err) == errcode.Compacted
		})
	}
	prerequisites.Wait()
	f.fetchReferences(ctx, run)
	calls.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endVerificationLocked(run)
	close(run.done)
}

// callInTurn is callSite for one of many sites. It tries the tree first.
func (f *Fleet) callInTurn(ctx context.Context, target *site, r request) (*wire.Reader, error) {
	if result := f.callThroughTree(ctx, target, r); result.isAnswer() {
		return result.response, result.err
	}
	defer f.waitForTurn(ctx, true)()
	return f.callSite(ctx, target, r)
}

func (f *Fleet) fetchDigest(ctx context.Context, target *site, r request) (apitypes.SiteDigest, error) {
	r.secretHash = leasesFlag
	response, err := f.callInTurn(ctx, target, r)
	if err != nil {
		return apitypes.SiteDigest{}, err
	}
	digest := apitypes.SiteDigest{KeyCount: response.Uvarint(), Digest: hex.EncodeToString(response.Fixed(sha256.Size))}
	if response.Len() > 0 {
		digest.Digest += hex.EncodeToString(response.Fixed(sha256.Size))
	}
	return digest, response.Finish()
}

// compareDigests tolerates sites that could not be compared, beyond neededCount of
// required, but never one that differs.
func (v *verification) compareDigests(required []*site, neededCount int) apitypes.VerifyResult {
	reference, counts := v.chooseReference(), map[apitypes.Verdict]int{}
	result := apitypes.VerifyResult{
		Index: v.index, Digest: getStateHash(reference.Digest), KeyCount: reference.KeyCount,
	}
	digests, hasVoterAnswered := make(map[string]apitypes.SiteDigest, len(v.sites)), false
	for i, s := range v.sites {
		digests[s.name] = v.digests[i]
		hasVoterAnswered = hasVoterAnswered || s.role == peer.Voter && v.digests[i].Digest != ""
	}
	for _, s := range required {
		digest := digests[s.name]
		digest.Name = s.name
		switch {
		case digest.Digest == "" && digest.Reason != apitypes.ReasonDiverged:
			digest.Verdict, digest.Reason = apitypes.VerdictIncomplete, cmp.Or(digest.Reason, describeFailure(nil))
		case areDigestsEqual(digest.Digest, reference.Digest):
			digest.Verdict = apitypes.VerdictEqual
		default:
			digest.Verdict = apitypes.VerdictDifferent
		}
		hideLeaseHash(&digest, reference.Digest)
		if digest.Verdict == apitypes.VerdictEqual && !hasVoterAnswered {
			digest.Verdict, digest.Reason = apitypes.VerdictIncomplete, reasonNoReference
		}
		if hasVoterAnswered {
			v.followers.addVerdicts(&digest, s, reference.Digest)
		}
		counts[digest.Verdict]++
		result.Sites = append(result.Sites, digest)
	}
	switch {
	case counts[apitypes.VerdictDifferent] > 0:
		result.Verdict = apitypes.VerdictDifferent
	case counts[apitypes.VerdictEqual] < neededCount:
		result.Verdict = apitypes.VerdictIncomplete
	default:
		result.Verdict = apitypes.VerdictEqual
	}
	return result
}

// hideLeaseHash leaves the part of a digest that every release reports, and says if only the rest differs.
func hideLeaseHash(digest *apitypes.SiteDigest, reference string) {
	digest.Digest = getStateHash(digest.Digest)
	if digest.Verdict == apitypes.VerdictDifferent && areDigestsEqual(digest.Digest, reference) {
		digest.Reason = "a key has another lease"
	}
}

// listReferenceVoters returns the voters whose digest is the reference.
func (v *verification) listReferenceVoters() (voters []*site) {
	reference := v.chooseReference()
	for i, s := range v.sites {
		if s.role == peer.Voter && areDigestsEqual(v.digests[i].Digest, reference.Digest) {
			voters = append(voters, s)
		}
	}
	return voters
}

// chooseReference returns the digest of the most voters; replicas break a tie. Among the digests with that hash of
// the state, it chooses the hash of the leases in the same way.
func (v *verification) chooseReference() apitypes.SiteDigest {
	reference := v.chooseDigest(getStateHash)
	withLeases := v.chooseDigest(func(digest string) string {
		if digest == getStateHash(digest) || getStateHash(digest) != getStateHash(reference.Digest) {
			return ""
		}
		return digest
	})
	if withLeases.Digest != "" {
		return withLeases
	}
	return reference
}

// chooseDigest returns a digest with the most common result of getKey that is not "".
func (v *verification) chooseDigest(getKey func(digest string) string) (chosen apitypes.SiteDigest) {
	weights, chosenKey := map[string]int{}, ""
	for i, digest := range v.digests {
		key := getKey(digest.Digest)
		if key == "" {
			continue
		}
		weights[key]++
		if v.sites[i].role == peer.Voter {
			weights[key] += len(v.sites)
		}
		if weights[key] > weights[chosenKey] {
			chosen, chosenKey = digest, key
		}
	}
	return chosen
}
