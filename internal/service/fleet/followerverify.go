package fleet

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/peer"
	"github.com/hulvane/epilog/internal/model/wire"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
	"github.com/hulvane/epilog/internal/store"
)

// Digester computes the digests of a follower's own state. It is safe for concurrent use.
type Digester struct{ past pastReader }

// NewDigester returns a Digester of state.
func NewDigester(state *store.Store) *Digester {
	return &Digester{pastReader{store: state, slots: make(chan struct{}, maxPastReads)}}
}

// ComputeDigest answers request. prefixes is nil unless the follower is scoped.
func (d *Digester) ComputeDigest(
	ctx context.Context, request *registry.DigestRequest, prefixes []string, getStatus func() apitypes.Status,
) registry.Digest {
	digest := registry.Digest{RequestID: request.ID, Prefixes: prefixes}
	point := digestPoint{request.Index, request.Checkpoint, request.HasLeases}
	encoded, err := d.past.appendCheckedDigest(ctx, nil, point, prefixes, getStatus)
	if err != nil {
		digest.Failure = describeFailure(err)
		return digest
	}
	reader := wire.NewReader(encoded)
	digest.KeyCount, digest.Hash = reader.Uvarint(), hex.EncodeToString(reader.Rest())
	return digest
}

// appendFollowerDigests answers methodFollowerDigests. A host cannot call a follower, so the request goes out in
// the responses to its polls, and a later poll brings the digest. It returns once each follower has answered or
// is silent.
func (f *Fleet) appendFollowerDigests(ctx context.Context, response []byte, r request) ([]byte, error) {
	asked := registry.DigestRequest{ID: rand.Uint64(), Index: r.index, Checkpoint: r.limit}
	asked.HasLeases = r.secretHash == leasesFlag
	if err := json.Unmarshal(r.content, &asked.Instances); err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decode the followers to verify: %v", err)
	}
	defer f.config.Followers.AddDigestRequest(asked)()
	digests := map[uint64]registry.Digest{}
	for isPending := true; isPending && syncutil.Sleep(ctx, waitRoundDuration); {
		isPending = false
		for _, entry := range f.config.Followers.ListFollowers(time.Now()) {
			_, hasAnswered := digests[entry.Instance]
			if hasAnswered || !slices.Contains(asked.Instances, entry.Instance) {
				continue
			}
			index := slices.IndexFunc(entry.Digests, func(d registry.Digest) bool { return d.RequestID == asked.ID })
			if index >= 0 {
				digests[entry.Instance] = entry.Digests[index]
			} else if !entry.HasLeft && time.Since(entry.HeardAt) < freshnessLimit {
				isPending = true
			}
		}
	}
	encoded, err := json.Marshal(digests)
	return append(response, encoded...), err
}

// followerDigests is the followers' part of a verification. Fleet.mutex guards it.
type followerDigests struct {
	census *census
	// byInstance holds the answers, and references the voters' digest of each scope.
	byInstance map[uint64]registry.Digest
	references map[string]string
}

// collectFollowerDigests asks each follower of query for its digest, through the host that has heard it last.
func (f *Fleet) collectFollowerDigests(ctx context.Context, run *verification, query *censusQuery) {
	result, index := &run.followers, run.index
	f.completeCensus(ctx, query, func(taken *census) { result.census = taken })
	instancesByHost := map[*site][]uint64{}
	f.visitSites(query.entries, func(entry *site) {
		for _, follower := range result.census.listRegistered(entry) {
			if host := chooseHostLocked(result.census.hosts[follower.Instance], follower.Instance); host != nil {
				instancesByHost[host] = append(instancesByHost[host], follower.Instance)
			}
		}
	})
	var calls sync.WaitGroup
	for host, instances := range instancesByHost {
		calls.Go(func() {
			content, _ := json.Marshal(instances) // Integers always encode.
			response, err := f.callInTurn(ctx, host, request{
				method: methodFollowerDigests, index: index, limit: run.checkpoint, content: content,
				secretHash: leasesFlag,
			})
			if err == nil {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				_ = json.Unmarshal(response.Rest(), &result.byInstance) // A follower without a digest is incomplete.
			}
		})
	}
	calls.Wait()
}

// chooseHostLocked returns the one of hosts that answers and has heard from instance last, or nil.
func chooseHostLocked(hosts []*site, instance uint64) (chosen *site) {
	var heardAt time.Time
	for _, host := range hosts {
		for i := range host.followers {
			entry := &host.followers[i]
			isHeard := host.err == nil && !entry.IsLoaded
			if isHeard && entry.Instance == instance && entry.HeardAt.After(heardAt) {
				chosen, heardAt = host, entry.HeardAt
			}
		}
	}
	return chosen
}

// fetchReferences gets the digest of each scope from the voters that have the reference state.
func (f *Fleet) fetchReferences(ctx context.Context, run *verification) {
	f.mutex.Lock()
	digests, voters, index := &run.followers, run.listReferenceVoters(), run.index
	scopes := make(chan string, len(digests.byInstance))
	for _, digest := range digests.byInstance {
		key := encodePrefixes(digest.Prefixes)
		if _, isListed := digests.references[key]; digest.Prefixes != nil && !isListed {
			digests.references[key] = ""
			scopes <- key
		}
	}
	f.mutex.Unlock()
	close(scopes)
	var calls sync.WaitGroup
	for _, voter := range voters {
		calls.Go(func() {
			for key := range scopes {
				reference, _ := f.fetchDigest(ctx, voter, // Without it the scope's followers are incomplete.
					request{method: methodScopeDigest, index: index, content: []byte(key)})
				f.mutex.Lock()
				digests.references[key] = reference.Digest
				f.mutex.Unlock()
			}
		})
	}
	calls.Wait()
}

func encodePrefixes(prefixes []string) string {
	encoded, _ := json.Marshal(prefixes) // Strings always encode.
	return string(encoded)
}

// addVerdicts adds the followers of entry to digest, which has the verdict of entry itself unless that is a site of
// followers. fullReference is the voters' digest, or "" if none has answered.
func (d *followerDigests) addVerdicts(digest *apitypes.SiteDigest, entry *site, fullReference string) {
	if entry.role == peer.Follower {
		digest.Verdict, digest.Reason = apitypes.VerdictEqual, ""
	}
	worsenVerdict := func(verdict apitypes.Verdict, reason string) {
		isWorse := verdict == apitypes.VerdictDifferent && digest.Verdict != verdict
		if isWorse || digest.Verdict == apitypes.VerdictEqual {
			digest.Verdict, digest.Reason = verdict, reason
		}
	}
	for _, follower := range d.census.listRegistered(entry) {
		answer, reference := d.byInstance[follower.Instance], fullReference
		if answer.Prefixes != nil {
			reference = d.references[encodePrefixes(answer.Prefixes)]
		}
		described := apitypes.SiteDigest{
			Name: follower.Name, Digest: answer.Hash, KeyCount: answer.KeyCount, Reason: answer.Failure,
		}
		switch digest.FollowerCount++; {
		case areDigestsEqual(answer.Hash, reference):
			continue
		case answer.Hash != "" && reference == "":
			described.Verdict, described.Reason = apitypes.VerdictIncomplete, reasonNoReference
		case answer.Hash != "" || answer.Failure == apitypes.ReasonDiverged:
			described.Verdict = apitypes.VerdictDifferent
		default:
			described.Verdict = apitypes.VerdictIncomplete
			described.Reason = cmp.Or(answer.Failure, describeFailure(nil))
		}
		hideLeaseHash(&described, reference)
		digest.Followers = append(digest.Followers, described)
		worsenVerdict(described.Verdict, "a follower is not confirmed to be equal")
	}
	if gap := d.census.explainGap(entry); gap != "" {
		worsenVerdict(apitypes.VerdictIncomplete, gap)
	}
}
