package service

import (
	"math"
	"slices"

	"github.com/hulvane/epilog/internal/leader/audit"
	"github.com/hulvane/epilog/internal/leader/rollout"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
)

// describeStages returns the stages of the rollout of overlay. The sites of a stage follow the labels until the
// rollout ends, and stay as they were from then on.
func describeStages(state kv.Reader, overlay *system.Overlay, roster *rollout.Roster) (stages []apitypes.RolloutStage) {
	rosterIndex := uint64(math.MaxUint64)
	if end := overlay.Rollout.End; end != nil {
		rosterIndex = end.Index
	}
	isReached, selectorCount := map[string]bool{}, 0
	for i, stage := range overlay.Rollout.Stages {
		added := overlay.Selectors[selectorCount:stage.SelectorCount]
		sites, uncertainSites := roster.ListSitesAt(rosterIndex, added)
		described := apitypes.RolloutStage{
			Only: formatSelectors(added), Index: stage.Index, Time: stage.Time,
			Sites:          slices.DeleteFunc(sites, func(site string) bool { return isReached[site] }),
			UncertainSites: slices.DeleteFunc(uncertainSites, func(site string) bool { return isReached[site] }),
		}
		for _, site := range described.Sites {
			isReached[site] = true
		}
		if i > 0 {
			promotion := audit.FindOverlayChange(state, stage.Index)
			described.Author, described.Message = promotion.Author, promotion.Message
		}
		stages, selectorCount = append(stages, described), stage.SelectorCount
	}
	return stages
}
