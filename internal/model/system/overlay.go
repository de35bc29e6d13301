package system

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// An overlay is a sparse set of puts and tombstones under one prefix, which only some sites see. It consists of one
// Overlay record, and of entries (see overlayentry.go). The record alone says who sees the entries. So a stage, an
// abort and a finish each put one record, whatever the number of entries.
//
// A transaction that changes what any site sees must take an index, because an index and a site name one state.

const (
	// Overlays holds the record of each overlay, by OverlayID.String.
	Overlays Table[Overlay] = "overlay/"
	// OverlayHorizons has one record, called "": the highest Overlay.ModIndex of a record that has been removed.
	// Overlays describes every overlay that a site has seen at that index or later. So a watch that resumes from
	// there can tell from the current state alone that no overlay concerns its keys.
	OverlayHorizons Table[uint64] = "overlay-horizon"
)

// OverlayID names an overlay. The leader chooses it, and never reuses one.
type OverlayID uint64

// String returns 16 hexadecimal digits, so that the order of the names is that of the IDs.
func (id OverlayID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// OverlayKind decides what can hide an overlay's entry.
type OverlayKind string

const (
	// OverlayRollout is a version of a rule set on its way to every site. A temporary key hides its entry.
	OverlayRollout OverlayKind = "rollout"
	// OverlayOverride is permanent. It wins over a rollout, and over every key of the base.
	OverlayOverride OverlayKind = "override"
)

// OverlayState decides which sites see an overlay.
type OverlayState string

const (
	// OverlayActive is seen by the sites that Overlay.Selectors pick.
	OverlayActive OverlayState = "active"
	// OverlayFinished is seen by every site, until the leader has written its entries to the base.
	OverlayFinished OverlayState = "finished"
	// OverlayApplied is seen by no site. The transaction that sets it writes the entries to the base.
	OverlayApplied OverlayState = "applied"
	// OverlayAborted is seen by no site. It is a withdrawn rollout, or a deleted override.
	OverlayAborted OverlayState = "aborted"
)

// The values of Overlay.Priority for an override.
const (
	LabelPriority = 1
	SitePriority  = 2
)

// Overlay is the record of an overlay. Its ID, Kind and Prefix never change, and it never leaves an ended State.
type Overlay struct {
	ID    OverlayID    `json:"id,string"`
	Kind  OverlayKind  `json:"kind"`
	State OverlayState `json:"state"`
	// Prefix starts every key that has an entry. It is bytes, because a JSON string would replace invalid UTF-8.
	Prefix []byte `json:"prefix"`
	// Selectors pick the sites that match at least one of them.
	Selectors []Selector `json:"selectors,omitempty"`
	// Priority orders overlays of one Kind. The higher one wins.
	Priority int `json:"priority,omitempty"`
	// ElapsedDeadline is when the leader aborts an active rollout, on the scale of kv.Instant.Elapsed.
	// Readers ignore it: only a commit changes a state.
	ElapsedDeadline int64 `json:"elapsed_deadline,omitempty"`
	// Rollout is nil for an override. Readers ignore it, and a scoped follower does not receive it.
	Rollout *Rollout `json:"rollout,omitempty"`
	// Override is likewise for an override that has not ended.
	Override *Override `json:"override,omitempty"`

	// CreateIndex and ModIndex are those of the record's item. ListOverlays sets them.
	CreateIndex uint64 `json:"-"`
	ModIndex    uint64 `json:"-"`
}

// GetKeys returns the user keys that o can have entries for.
func (o *Overlay) GetKeys() kv.Range { return kv.PrefixRange(o.Prefix) }

// HasEnded reports whether no site will see o again. Its entries can then be deleted at any time, without an index.
func (o *Overlay) HasEnded() bool { return o.State != OverlayActive && o.State != OverlayFinished }

// IsSeenBy reports whether the site with labels sees o. Nil labels stand for the base, which has no overlay.
func (o *Overlay) IsSeenBy(labels map[string]string) bool {
	if labels == nil || o.HasEnded() {
		return false
	}
	return o.State == OverlayFinished ||
		slices.ContainsFunc(o.Selectors, func(selector Selector) bool { return selector.Matches(labels) })
}

// BuildPutOp returns the operation that stores the record.
func (o *Overlay) BuildPutOp() kv.Op { return Overlays.Put(o.ID.String(), *o) }

// BuildOverlayRemovalOps returns the operations that remove ended overlays, which come from ListOverlays(state),
// with their entries. A watch that resumes from before the end of a removed overlay has to rebuild a past
// state, whatever its keys. So delete the entries at once, with BuildEntriesDeletion, but keep recent records.
func BuildOverlayRemovalOps(state kv.Reader, ended ...Overlay) (ops []kv.Op, err error) {
	horizon, _, err := OverlayHorizons.Get(state, "")
	for i := range ended {
		horizon = max(horizon, ended[i].ModIndex)
		ops = append(ops, Overlays.Delete(ended[i].ID.String()), ended[i].ID.BuildEntriesDeletion())
	}
	return append(ops, OverlayHorizons.Put("", horizon)), err
}

// ListOverlays returns every record, ended ones included, in the order of their IDs.
func ListOverlays(state kv.Reader) (overlays []Overlay, err error) {
	for item := range state.Scan(kv.System, Overlays.Range()) {
		overlay, err := Overlays.Decode(item)
		if err != nil {
			return nil, err
		}
		overlay.CreateIndex, overlay.ModIndex = item.CreateIndex, item.ModIndex
		overlays = append(overlays, overlay)
	}
	return overlays, nil
}

// SelectOverlays returns those of overlays that the site with labels sees. Of those that have an entry for a key,
// the first decides: overrides precede rollouts, and a higher Priority precedes a lower one. The leader refuses
// ties between overrides of one key. Should one arise, the higher ID wins, so that all nodes still agree.
func SelectOverlays(overlays []Overlay, labels map[string]string) (selected []Overlay) {
	for i := range overlays {
		if overlays[i].IsSeenBy(labels) {
			selected = append(selected, overlays[i])
		}
	}
	rank := map[OverlayKind]int{OverlayOverride: 1}
	slices.SortFunc(selected, func(a, b Overlay) int {
		return cmp.Or(cmp.Compare(rank[b.Kind], rank[a.Kind]), cmp.Compare(b.Priority, a.Priority),
			cmp.Compare(b.ID, a.ID))
	})
	return selected
}

// FindSiteLabels returns the labels by which selectors pick the site called siteName. They are those of
// FindSiteEntry, so all replicas and followers of a site see the same overlays. The result is nil for an empty
// siteName, which stands for the base.
func FindSiteLabels(state kv.Reader, siteName string) (map[string]string, error) {
	labels, _, err := ResolveSiteLabels(state, siteName)
	return labels, err
}

// ResolveSiteLabels is FindSiteLabels, and also reports whether the roster knows siteName.
//
// A reader may have learned siteName before the roster changed. Serving it as a site without labels would silently
// take it out of its overrides. So the name of a replica that is now part of another site stands for that site, and
// a retired site keeps its last labels. For any other name isKnown is false, and the only label is SiteLabel.
func ResolveSiteLabels(state kv.Reader, siteName string) (labels map[string]string, isKnown bool, err error) {
	if siteName == "" {
		return nil, true, nil
	}
	entry, isKnown, err := findLastEntry(state, siteName)
	if err == nil && !isKnown {
		if entry, isKnown, err = Sites.Get(state, siteName); isKnown {
			entry, isKnown, err = findLastEntry(state, entry.GetSiteName())
		}
	}
	if !isKnown {
		return map[string]string{SiteLabel: siteName}, false, err
	}
	return entry.ListLabels(), true, err
}

// findLastEntry is FindSiteEntry, but for a retired site returns the entry that has changed last.
func findLastEntry(state kv.Reader, siteName string) (last Site, found bool, err error) {
	if last, err = FindSiteEntry(state, siteName); errcode.Of(err) != errcode.NotFound {
		return last, err == nil, err
	}
	var lastIndex uint64
	for item := range state.Scan(kv.System, Sites.Range()) {
		switch entry, err := Sites.Decode(item); {
		case err != nil:
			return Site{}, false, err
		case entry.GetSiteName() != siteName:
		case !entry.Retired: // It has the name of a retired site of followers; see BuildSiteLabels.
			return Site{Name: siteName}, true, nil
		case item.ModIndex >= lastIndex:
			last, lastIndex, found = entry, item.ModIndex, true
		}
	}
	return last, found, nil
}
