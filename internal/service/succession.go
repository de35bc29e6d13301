package service

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/registry"
)

// This file has both sides of follower.MethodRenderers, with which each new process of a follower learns what it
// takes over. Its data directory may be empty or an old copy, and its predecessor may have reported to any node. Until
// it has the answer, its registry is incomplete, so it neither succeeds a process nor confirms a rendered file.

// successionQuery is the request. 40c47cac sends and reads only Site and Name.
type successionQuery struct {
	Site     string `json:"site,omitempty"`
	Name     string `json:"name"`
	Instance uint64 `json:"instance,omitzero"`
	ServerID uint64 `json:"server_id,omitzero"`
	UptimeNs int64  `json:"uptime_ns,omitzero"`
	// Revision is that of the registry's file when the process started.
	Revision uint64 `json:"revision,omitzero"`
}

// succession is the answer. If the query has no Instance, or the upstream runs 40c47cac, that is only the list Files.
type succession struct {
	// Files has the renderers of the predecessors, unless the data directory is at least as new as those.
	Files []registry.RenderedFile `json:"files,omitempty"`
	Twins []uint64                `json:"twins,omitempty"`
}

// SkipSuccession replaces CompleteSuccession in a process whose previous program has completed it.
func (s *Service) SkipSuccession() { s.renderers.isSuccessionPending.Store(false) }

// IsSuccessionPending reports whether the registry of a follower awaits CompleteSuccession.
func (s *Service) IsSuccessionPending() bool { return s.renderers.isIncomplete() }

// CompleteSuccession adds the renderers of the processes that self replaces to the registry. It passes the twins of
// self to setTwins before the registry is complete.
func (s *Service) CompleteSuccession(ctx context.Context, self *registry.Follower, setTwins func([]uint64)) error {
	_, loadedRevision := s.renderers.getRevisions()
	result, err := s.resolveSuccession(ctx, successionQuery{
		Name: self.Name, Instance: self.Instance, ServerID: self.ServerID, UptimeNs: int64(time.Since(self.StartedAt)),
		Revision: loadedRevision,
	})
	if err != nil {
		return err
	}
	setTwins(result.Twins)
	s.renderers.addRecoveredFiles(result.Files)
	return nil
}

// GetRegistryRevision returns registry.Follower.Revision.
func (s *Service) GetRegistryRevision() uint64 {
	revision, _ := s.renderers.getRevisions()
	return revision
}

// resolveSuccession asks the nearest node of the roster.
func (s *Service) resolveSuccession(ctx context.Context, query successionQuery) (result succession, _ error) {
	if upstream, isFollower := s.fleet.(UpstreamFleet); isFollower {
		encoded, err := upstream.Runner.Call(ctx, follower.MethodRenderers, apitypes.Marshal(query))
		if err != nil {
			return result, err
		}
		return decodeSuccession(encoded, query)
	} else if s.renderers.isIncomplete() {
		return result, errcode.New(errcode.NotReady, "the node has yet to get its registry from the voters")
	}
	started := &registry.Follower{
		Instance: query.Instance, ServerID: query.ServerID, StartedAt: time.Now().Add(-time.Duration(query.UptimeNs)),
	}
	predecessors, twins, err := s.findPredecessors(ctx, query, started)
	if err == nil && registry.IsSuccessionUndecided(predecessors, time.Now()) {
		if !syncutil.Sleep(ctx, registry.TwinSilence) {
			return result, errcode.New(errcode.NotReady, "the request has ended: %v", context.Cause(ctx))
		}
		predecessors, twins, err = s.findPredecessors(ctx, query, started)
	}
	result.Twins = twins
	countsByOutput := map[string]int{}
	for _, entry := range predecessors {
		hasCurrentDirectory := entry.ServerID != 0 && entry.ServerID == query.ServerID && entry.Revision != 0 &&
			entry.Revision <= query.Revision
		if entry.IsRegistered(time.Now()) && !hasCurrentDirectory {
			result.Files = registry.AppendMissingFiles(result.Files, entry.ListFiles(), countsByOutput)
		}
	}
	return result, err
}

// decodeSuccession ignores the list of an upstream of 40c47cac, unless the data directory of query is new. That
// release expects no other to ask, so its list has the files of every silent namesake, also of another server.
func decodeSuccession(encoded []byte, query successionQuery) (result succession, err error) {
	if bytes.HasPrefix(encoded, []byte("{")) {
		err = json.Unmarshal(encoded, &result)
	} else if query.Revision == 0 {
		err = json.Unmarshal(encoded, &result.Files)
		// It repeats a file for each process that has had it.
		compare := func(a, b registry.RenderedFile) int { return cmp.Compare(a.Output, b.Output) }
		slices.SortStableFunc(result.Files, compare)
		result.Files = slices.CompactFunc(result.Files, func(a, b registry.RenderedFile) bool {
			return compare(a, b) == 0
		})
	}
	return result, err
}

func (s *Service) findPredecessors(
	ctx context.Context, query successionQuery, started *registry.Follower,
) (predecessors []registry.Follower, twins []uint64, _ error) {
	namesakes, err := s.fleet.ListNamesakes(ctx, query.Site, query.Name)
	if query.Instance == 0 { // The entry of a process of 40c47cac that asks is the one that is incomplete.
		namesakes = slices.DeleteFunc(namesakes, func(f registry.Follower) bool { return f.Report.RenderersIncomplete })
	}
	predecessors, twins = registry.FindPredecessors(started, namesakes, time.Now())
	return predecessors, twins, err
}

// answerRendererQuery is the upstream's side of CompleteSuccession.
func (s *Service) answerRendererQuery(ctx context.Context, caller *Caller, request []byte) ([]byte, error) {
	var query successionQuery
	membership, err := s.AuthorizeFollower(caller)
	if err == nil {
		err = decodeFollowRequest(request, &query)
	}
	if err != nil {
		return nil, err
	}
	query.Site = membership.resolveSite(query.Site)
	result, err := s.resolveSuccession(ctx, query)
	if query.Instance == 0 {
		return encodeResult(result.Files, err)
	}
	return encodeResult(result, err)
}
