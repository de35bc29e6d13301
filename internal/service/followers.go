package service

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/hulvane/epilog/internal/base/syncutil"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/service/registry"
)

// twinSilence spans several polls of a follower that still runs.
const twinSilence = time.Second

// ValidateFollower checks the name and the timeout with which a follower registers.
func ValidateFollower(name string, timeout time.Duration) error {
	if timeout < registry.MinTimeout || timeout > registry.MaxTimeout {
		return errcode.New(errcode.InvalidRequest, "ephemeral is %s, expected %s to %s", timeout, registry.MinTimeout,
			registry.MaxTimeout)
	}
	return validateName(name)
}

// resolveSite returns the site of a server that a follower with m reports. That follower itself reports none. Only
// one that stores every key may be the upstream of another site, so a partner cannot speak for another.
func (m *Membership) resolveSite(reported string) string {
	if reported == "" || !m.Scope.IsFull() {
		return m.Site
	}
	return reported
}

// checkServedSite withdraws the confirmation of a follower with m that still serves the site of its previous token.
// One of an earlier release names no site.
func (m *Membership) checkServedSite(report *apitypes.Status) {
	if m.Site != "" && report.Site != "" && report.Site != m.Site {
		report.Ready = false
		report.NotReadyReason = fmt.Sprintf("it serves site %.160s, but its token is for site %s", report.Site, m.Site)
	}
}

// recordPoll registers the follower of poll and those below it. It returns the digests that verify awaits from them.
func (s *Service) recordPoll(caller *Caller, poll *follower.PollRequest) (json.RawMessage, error) {
	membership, err := s.AuthorizeFollower(caller)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	reports, err := fleet.DecodeFollowers(poll.Servers, now)
	if err != nil {
		return nil, errcode.New(errcode.InvalidRequest, "decode the report of a follower: %.200v", err)
	}
	for i := range reports {
		report := &reports[i]
		report.Site = membership.resolveSite(report.Site)
		if isSender := i == len(reports)-1; isSender {
			membership.checkServedSite(report.Report)
		}
		err := ValidateFollower(report.Name, report.Timeout)
		if err == nil && report.Site != "" {
			err = validateName(report.Site)
		}
		if err != nil {
			return nil, err
		}
	}
	isChanged, err := s.renderers.followers.RecordFollowers(reports, now)
	if isChanged {
		// A follower must not lose its upstream because that one's disk is full. The voters still get the copy.
		_ = s.renderers.saveFollowers()
	}
	if requests := s.renderers.followers.ListDigestRequests(reports); len(requests) > 0 {
		return apitypes.Marshal(requests), err
	}
	return nil, err
}

// SaveRegistry drops the followers that have expired from the file of the registry, and repeats a failed write.
func (s *Service) SaveRegistry(context.Context) error { return s.renderers.saveFollowers() }

// CountFollowers returns how many followers are registered at this node, and how many of those it does not hear.
func (s *Service) CountFollowers() (registeredCount, silentCount int) {
	now := time.Now()
	for _, entry := range s.renderers.followers.ListFollowers(now) {
		if !entry.IsRegistered(now) {
			continue
		} else if registeredCount++; entry.IsLoaded || now.Sub(entry.HeardAt) > rendererSilence {
			silentCount++
		}
	}
	return registeredCount, silentCount
}

// rendererQuery is the request of follower.MethodRenderers.
type rendererQuery struct {
	Site string `json:"site,omitempty"`
	Name string `json:"name"`
}

// RecoverRenderers completes the registry of a follower called name that has a new data directory. It takes the
// renderers of the earlier process of that name from the upstream, as a replica takes its own from the voters.
func (s *Service) RecoverRenderers(ctx context.Context, name string) error {
	if !s.renderers.isIncomplete() {
		return nil
	}
	files, err := s.fetchRenderedFiles(ctx, rendererQuery{Name: name})
	if err != nil {
		return err
	}
	recovered := registryFile{Revision: 1}
	for _, file := range files {
		report := apitypes.RendererReport{Output: file.Output, Prefix: file.Prefix, Failure: apitypes.RenderSilent}
		recovered.Renderers = append(recovered.Renderers, storedRenderer{RendererReport: report})
	}
	return s.MergeRegistry([][]byte{apitypes.Marshal(recovered)})
}

// fetchRenderedFiles returns the renderers that the nearest node of the roster knows for a server. A follower
// asks further up, because it may have lost its own data directory at the same time.
func (s *Service) fetchRenderedFiles(
	ctx context.Context, query rendererQuery,
) (files []registry.RenderedFile, _ error) {
	if upstream, isFollower := s.fleet.(UpstreamFleet); isFollower {
		encoded, err := upstream.Runner.Call(ctx, follower.MethodRenderers, apitypes.Marshal(query))
		if err != nil {
			return nil, err
		}
		err = json.Unmarshal(encoded, &files)
		return files, err
	} else if s.renderers.isIncomplete() {
		return nil, errcode.New(errcode.NotReady, "the node has yet to get its registry from the voters")
	}
	askedAt := time.Now()
	for _, entry := range s.listNamesakes(query) {
		if !entry.IsLoaded && askedAt.Sub(entry.HeardAt) < twinSilence && !syncutil.Sleep(ctx, twinSilence) {
			return nil, ctx.Err()
		}
	}
	for _, entry := range s.listNamesakes(query) {
		if entry.HeardAt.After(askedAt) {
			continue // It still runs, so it is another server.
		}
		for _, renderer := range entry.Report.Renderers {
			isListed := func(file registry.RenderedFile) bool { return file.Output == renderer.Output }
			if !renderer.Once && !slices.ContainsFunc(files, isListed) {
				files = append(files, registry.RenderedFile{Output: renderer.Output, Prefix: renderer.Prefix})
			}
		}
	}
	return files, nil
}

// listNamesakes returns the registered processes with the name of query that have renderers. The asking process is
// not among them, because its registry is incomplete.
func (s *Service) listNamesakes(query rendererQuery) []registry.Follower {
	now := time.Now()
	return slices.DeleteFunc(s.renderers.followers.ListFollowers(now), func(entry registry.Follower) bool {
		isNamesake := entry.Site == query.Site && entry.Name == query.Name && entry.IsRegistered(now)
		return !isNamesake || entry.Report.RenderersIncomplete || len(entry.Report.Renderers) == 0
	})
}

// answerRendererQuery is the upstream's side of RecoverRenderers.
func (s *Service) answerRendererQuery(ctx context.Context, caller *Caller, request []byte) ([]byte, error) {
	var query rendererQuery
	membership, err := s.AuthorizeFollower(caller)
	if err == nil {
		err = decodeFollowRequest(request, &query)
	}
	if err != nil {
		return nil, err
	}
	query.Site = membership.resolveSite(query.Site)
	return encodeResult(s.fetchRenderedFiles(ctx, query))
}
