package rollout

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/model/txn"
)

// OverrideChange is the decision of a txn.ChangeOverride.
type OverrideChange struct {
	Change
	// Puts holds the puts of the request that change an override, which guards must judge.
	Puts    []kv.Op
	Summary txn.Summary
}

// ChangeOverrides decides a txn.ChangeOverride whose net effect is writes.
// It passes each new entry to reserveEntry, and ends at its error.
func (in *Input) ChangeOverrides(
	writes *writeset.Set, reserveEntry func(kv.Op) error,
) (change OverrideChange, err error) {
	selectors, err := system.ParseSelectors(in.Request.Overlay.Selectors)
	if err == nil && writes.HasPut() { // The overrides of a site that has gone can still be deleted.
		err = in.Roster.checkSelectors(selectors)
	}
	if err != nil {
		return change, err
	}
	groups, isChangedPut := groupSelectors(selectors), map[*kv.Op]bool{}
	if size := in.Request.Size(); len(groups) > 1 &&
		(len(groups)*len(in.Request.Ops) > kv.MaxTransactionOps || len(groups)*size > kv.MaxTransactionSize) {
		return change, errcode.New(errcode.TooLarge, "%d sites would each get a copy of %d bytes, which exceeds the "+
			"limits of a transaction; give those sites a label", len(groups), size)
	}
	var touched Overlays
	for number, group := range groups {
		edit := overrideEdit{Input: in, change: &change, keyCountChanges: map[*system.Overlay]int{}}
		edit.selectOverlays(group, writes, in.buildID(number))
		edit.deleteEntries(writes)
		if err := edit.putEntries(writes, isChangedPut, reserveEntry); err != nil {
			return change, err
		}
		edit.addRecords()
		touched = append(touched, edit.overlays...)
	}
	for put := range writes.ScanPuts(kv.User, kv.Range{}) {
		if isChangedPut[put] {
			change.Puts = append(kv.GrowOps(change.Puts, 1), *put)
		}
	}
	err = cmp.Or(in.checkOverrideCount(change.records), in.checkEntryFreezes(touched, change.EntryOps))
	if err != nil {
		return change, err
	}
	if change.checkSize() != nil { // An archive takes the sites of a change only from the records in its commit.
		change.stageEndedRecords()
	}
	return change, change.checkSize()
}

// checkOverrideCount refuses records if they add more overrides than they end, and the token has no room for them.
// A token's overrides are those that it was the last to change.
func (in *Input) checkOverrideCount(records []system.Overlay) error {
	addedCount, ownCount, totalCount := 0, 0, len(in.Catalog.live)-len(in.Catalog.rollouts)
	for _, record := range records {
		if record.CreateIndex == 0 {
			addedCount++
		} else if record.HasEnded() {
			addedCount--
		}
	}
	if addedCount <= 0 || totalCount < maxOverrideCount {
		return nil
	}
	for _, overlay := range in.Catalog.live {
		if overlay.Override != nil && overlay.Override.Author == in.Author {
			ownCount++
		}
	}
	if ownCount < reservedOverridesPerToken && totalCount < maxOverrideCount+reservedOverrideCount {
		return nil
	}
	return errcode.New(errcode.TooLarge, "there are %d overrides, %d of them by token %q, which is the limit; "+
		"`epilog override apply` makes one of all keys of a site under a prefix", totalCount, ownCount, in.Author)
}

// stageEndedRecords moves the records of ended overrides to EntryOps. They hold neither the index nor the time of their
// commit, so they can be staged, and one request can end any number of overrides.
func (c *Change) stageEndedRecords() {
	c.records = slices.DeleteFunc(c.records, func(record system.Overlay) bool {
		if record.HasEnded() {
			c.EntryOps = append(kv.GrowOps(c.EntryOps, 1), record.BuildPutOp())
		}
		return record.HasEnded()
	})
}

// groupSelectors returns the selectors of each override that a request changes. A site has its own, because that
// wins over others. The remaining selectors share one, because they may pick the same site and would then tie.
func groupSelectors(selectors []system.Selector) (groups [][]system.Selector) {
	var others []system.Selector
	for _, selector := range slices.Sorted(slices.Values(selectors)) {
		if selector.NamesSite() {
			groups = append(groups, []system.Selector{selector})
		} else {
			others = append(others, selector)
		}
	}
	if len(others) > 0 {
		groups = append(groups, others)
	}
	return groups
}

// overrideEdit applies a request to the overrides that have one list of selectors. Their prefixes may be
// nested, but at most one of them has an entry for a key.
type overrideEdit struct {
	*Input
	change *OverrideChange
	// overlays holds those overrides that the request overlaps. target is the one that gets its puts, if it has any.
	overlays Overlays
	target   *system.Overlay
	// rivals holds the overrides that would tie with target for a key.
	rivals Overlays
	// keyCountChanges has each of overlays whose entries change, even if their number does not.
	keyCountChanges map[*system.Overlay]int
	// putCount and deleteCount are for the audit.
	putCount, deleteCount int
}

func (e *overrideEdit) selectOverlays(selectors []system.Selector, writes *writeset.Set, newID system.OverlayID) {
	overrides := e.Overlays.selectKind(system.OverlayOverride)
	e.overlays = overrides.selectIf(func(other *system.Overlay) bool {
		return slices.Equal(other.Selectors, selectors)
	})
	if !writes.HasPut() {
		return
	}
	prefix := findOverridePrefix(e.Request.Ops)
	for _, overlay := range e.overlays {
		if bytes.HasPrefix(prefix, overlay.Prefix) && (e.target == nil || len(overlay.Prefix) < len(e.target.Prefix)) {
			e.target = overlay
		}
	}
	if e.target == nil {
		e.target = &system.Overlay{
			ID: newID, Kind: system.OverlayOverride, State: system.OverlayActive, Prefix: prefix,
			Selectors: selectors, Priority: system.LabelPriority, Override: &system.Override{},
		}
		if selectors[0].NamesSite() {
			e.target.Priority = system.SitePriority
		}
		e.overlays = append(e.overlays, e.target)
	}
	e.rivals = overrides.selectIf(func(other *system.Overlay) bool {
		return canTie(e.target, other) && e.Roster.findCommonSite(e.target, other) != ""
	})
}

// findOverridePrefix returns the longest prefix of every key that ops put, and of every prefix that they delete.
// Reads outside it do not pay for the override.
func findOverridePrefix(ops []kv.Op) (prefix []byte) {
	isFirst := true
	for i := range ops {
		isPrefixDeletion := ops[i].Kind == kv.DeleteRange && bytes.Equal(ops[i].End, kv.PrefixRange(ops[i].Key).End)
		switch {
		case ops[i].Kind != kv.Put && !isPrefixDeletion:
		case isFirst:
			prefix, isFirst = ops[i].Key, false
		default:
			prefix = kv.FindCommonPrefix(prefix, ops[i].Key)
		}
	}
	return prefix
}

// deleteEntries removes the entries of the keys that writes deletes, and those that move to the target.
func (e *overrideEdit) deleteEntries(writes *writeset.Set) {
	for _, overlay := range e.overlays {
		for key := range scanWrittenEntries(e.State, overlay, writes) {
			puts, _ := writes.ListLastPuts(kv.User, key)
			if len(puts) > 0 && overlay == e.target {
				continue
			}
			e.change.EntryOps = append(kv.GrowOps(e.change.EntryOps, 1), overlay.ID.BuildEntryDeletion(key))
			if e.keyCountChanges[overlay]--; len(puts) == 0 {
				e.change.Summary.Deleted++
				e.deleteCount++
			}
		}
	}
}

// putEntries adds the puts of writes to the target, and sets isChanged for those that change what its sites see.
func (e *overrideEdit) putEntries(
	writes *writeset.Set, isChanged map[*kv.Op]bool, reserveEntry func(kv.Op) error,
) error {
	for put := range writes.ScanPuts(kv.User, kv.Range{}) {
		holder, value := e.overlays.findEntry(e.State, put.Key)
		isEqual := holder != nil && bytes.Equal(value, put.Value)
		switch {
		case isEqual:
			e.change.Summary.Unchanged++
		case holder != nil:
			e.change.Summary.Updated++
		default:
			if rival, _ := e.rivals.findEntry(e.State, put.Key); rival != nil {
				return newTie(e.target, rival, put.Key, e.Roster.findCommonSite(e.target, rival))
			}
			e.change.Summary.Added++
		}
		if isEqual && holder == e.target {
			continue
		}
		entry := e.target.ID.BuildEntryOp(put)
		if err := reserveEntry(entry); err != nil {
			return err
		}
		e.change.EntryOps = append(kv.GrowOps(e.change.EntryOps, 1), entry)
		keyCountChange := e.keyCountChanges[e.target]
		if holder != e.target {
			keyCountChange++
		}
		e.keyCountChanges[e.target] = keyCountChange
		if !isEqual {
			isChanged[put], e.putCount = true, e.putCount+1
		}
	}
	return nil
}

// findEntry returns the first of overlays that has an entry for key, and its value.
func (overlays Overlays) findEntry(state kv.Reader, key []byte) (holder *system.Overlay, value []byte) {
	for _, overlay := range overlays {
		if overlay.CreateIndex == 0 || !bytes.HasPrefix(key, overlay.Prefix) {
			continue
		}
		if entry, found := state.GetItem(kv.System, overlay.ID.BuildEntryKey(key)); found {
			return overlay, system.DecodeOverlayEntry(&entry).Value
		}
	}
	return nil, nil
}

// addRecords puts the record of each changed override again, and ends those that have no key left.
func (e *overrideEdit) addRecords() {
	const maxReasonLength, maxNamedKeyCount = 200, 20
	var prefixes []string
	for _, current := range e.overlays {
		keyCountChange, isChanged := e.keyCountChanges[current]
		if !isChanged {
			continue
		}
		overlay := *current
		overlay.Override = &system.Override{
			Note:     e.buildNote(fmt.Sprintf("%.*s", maxReasonLength, e.Request.Message)),
			KeyCount: current.Override.KeyCount + keyCountChange,
		}
		if overlay.Override.KeyCount == 0 {
			overlay.State, overlay.Override = system.OverlayAborted, nil
		}
		e.change.addRecord(overlay, "", "")
		prefixes = append(prefixes, string(overlay.Prefix))
	}
	if len(prefixes) == 0 {
		return
	}
	prefix := kv.FindCommonPrefix(slices.Min(prefixes), slices.Max(prefixes))
	covering := []string{prefix}
	isRange := func(op kv.Op) bool { return op.Kind == kv.DeleteRange }
	if ops := e.Request.Ops; len(ops) <= maxNamedKeyCount && !slices.ContainsFunc(ops, isRange) {
		// The history of a prefix that lies between these keys must not show the commit.
		covering = nil
		for i := range ops {
			covering = append(covering, string(ops[i].Key))
		}
		prefix = kv.FindCommonPrefix(slices.Min(covering), slices.Max(covering))
	}
	e.change.Audit = append(e.change.Audit, system.AuditChange{
		Action: "override change", Subject: prefix, Prefixes: covering,
		Detail: fmt.Sprintf("only=%s puts=%d deletes=%d",
			formatSelectors(e.overlays[0].Selectors), e.putCount, e.deleteCount),
	})
}
