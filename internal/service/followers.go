package service

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/replication/follower"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/service/fleet"
	"github.com/hulvane/epilog/internal/service/registry"
)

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
