package system

import (
	"strings"
	"time"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// Rollout is what the leader needs to turn an overlay into an applied version, and to report on it.
type Rollout struct {
	// Tag, Author, Message, Override, InputDigest and Summary are those of the publication that started it.
	Tag         string      `json:"tag,omitempty"`
	Author      string      `json:"author,omitempty"`
	Message     string      `json:"message,omitempty"`
	Override    bool        `json:"override,omitempty"`
	InputDigest uint64      `json:"input_digest,omitempty,string"`
	Summary     txn.Summary `json:"summary,omitzero"`
	// Stages holds the start, and each promotion that added a selector.
	Stages []RolloutStage `json:"stages,omitempty"`
	// RevertAfter is what the last renewal added to the time. RevertAt is Overlay.ElapsedDeadline as a wall time,
	// for display.
	RevertAfter time.Duration `json:"revert_after,omitempty"`
	RevertAt    time.Time     `json:"revert_at,omitzero"`
	// End is the finish or the abort. The abort of a finished rollout replaces it.
	End *RolloutEnd `json:"end,omitempty"`
	// Hiding is as of the start, the last promotion with a selector, or the finish. It is stored because the
	// entries that it was computed from are deleted after the finish, and a repeated finish must still report it.
	Hiding *Hiding `json:"hiding,omitempty"`
}

// Hiding is the overrides that win over some keys of a change. It names no site, so its size does not grow with
// the fleet.
type Hiding struct {
	// OverrideIDs is in order.
	OverrideIDs []OverlayID `json:"override_ids"`
	// Keys holds the first few of those keys, for display.
	Keys []string `json:"keys"`
}

// RolloutStage is a commit that added sites to a rollout.
type RolloutStage struct {
	// SelectorCount is the length of Overlay.Selectors after it.
	SelectorCount int       `json:"selector_count"`
	Index         uint64    `json:"index"`
	Time          time.Time `json:"time"`
	// Elapsed is on the scale of kv.Instant.Elapsed, so that no step of a wall clock shortens a required stage.
	Elapsed int64 `json:"elapsed"`
}

// RolloutEnd is the commit that finished or aborted a rollout.
type RolloutEnd struct {
	Note
	Index     uint64 `json:"index"`
	Elapsed   int64  `json:"elapsed"`
	IsTimeout bool   `json:"timeout,omitempty"`
	// FollowsFinish is set for the abort of a finished rollout, which every site had.
	FollowsFinish bool `json:"follows_finish,omitempty"`
}

// GetID returns the number by which clients name r. It is the index of its start.
func (r *Rollout) GetID() uint64 {
	if len(r.Stages) == 0 {
		return 0
	}
	return r.Stages[0].Index
}

// Override describes the last change of an overlay of the kind OverlayOverride.
type Override struct {
	Note
	KeyCount int `json:"key_count"`
}

// Stage is a selector, and the time for which its sites see a rollout before any others do.
type Stage struct {
	Selector Selector
	Duration time.Duration
}

func (s Stage) String() string { return string(s.Selector) + ":" + s.Duration.String() }

// maxStageCount bounds the work of each promotion.
const maxStageCount = 32

// ParseStages returns the stages of a text such as "ring=canary:5m,region=europe:10m", or an InvalidRequest error.
func ParseStages(text string) (stages []Stage, err error) {
	for part := range strings.SplitSeq(text, ",") {
		selectorText, durationText, _ := strings.Cut(part, ":")
		duration, err := time.ParseDuration(strings.TrimSpace(durationText))
		if err != nil || duration < 0 || duration > txn.MaxRevertAfter {
			return nil, errcode.New(errcode.InvalidRequest, "stage is %.200q, expected a selector and a duration of "+
				"at most %v, such as ring=canary:5m", part, txn.MaxRevertAfter)
		}
		selector, err := ParseSelector(selectorText)
		if err != nil {
			return nil, err
		}
		if stages = append(stages, Stage{selector, duration}); len(stages) > maxStageCount {
			return nil, errcode.New(errcode.InvalidRequest, "there are more stages than the limit of %d", maxStageCount)
		}
	}
	return stages, nil
}

// ListSiteLabels returns, by name, the result of FindSiteLabels for each site on the roster. It reads the roster
// once, whereas that function may read all of it for each site.
func ListSiteLabels(state kv.Reader) (map[string]map[string]string, error) {
	entries, err := Sites.List(state)
	return BuildSiteLabels(entries), err
}

// BuildSiteLabels is ListSiteLabels for the roster entries, which are ordered by name.
func BuildSiteLabels(entries []Site) map[string]map[string]string {
	labelsBySite, isFollowerSite := map[string]map[string]string{}, map[string]bool{}
	for _, entry := range entries {
		isFollowerSite[entry.Name] = entry.IsFollower
	}
	for _, entry := range entries {
		switch name := entry.GetSiteName(); {
		case entry.Retired:
		case entry.Name == name, labelsBySite[name] == nil && !isFollowerSite[name]:
			labelsBySite[name] = entry.ListLabels()
		case labelsBySite[name] == nil:
			labelsBySite[name] = map[string]string{SiteLabel: name} // Unless the site of followers is still to come.
		}
	}
	return labelsBySite
}
