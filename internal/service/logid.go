package service

import (
	"github.com/hulvane/epilog/internal/model/block"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/system"
	"github.com/hulvane/epilog/internal/service/apitypes"
	"github.com/hulvane/epilog/internal/store"
)

// termList is the system.TermList of the state at position. The watches that one block wakes share it.
type termList struct {
	position block.Position
	terms    system.TermList
}

// findLogID returns "" if the state has not reached index, or l is nil.
func (l *termList) findLogID(index uint64) string {
	if l == nil || index > l.position.Index {
		return ""
	}
	return l.terms.FindLogID(index)
}

// loadTermList returns nil if the records are damaged, since the keys that a caller reads may be intact.
func (s *Service) loadTermList(view *store.View) *termList {
	if cached := s.terms.Load(); cached != nil && cached.position == view.Position() {
		return cached
	}
	loaded := &termList{position: view.Position()}
	if view.Guard(func() error { loaded.terms = system.LoadTermList(view); return nil }) != nil {
		return nil
	}
	s.terms.Store(loaded)
	return loaded
}

// FindLogID returns the value of apitypes.HeaderLogID for index, or "" if the node cannot tell.
func (s *Service) FindLogID(index uint64) string {
	view := s.store.Acquire()
	defer view.Release()
	return s.loadTermList(view).findLogID(index)
}

// FindLogID is Service.FindLogID for an index that the watch has returned. It returns "" without WatchOptions.LogID.
func (w *Watch) FindLogID(index uint64) string { return w.terms.findLogID(index) }

// checkLogID fails if the watch resumes after an index of another log than that of view. A node that has yet to reach
// that index has sent no event, and checks it in a later call.
func (w *Watch) checkLogID(view *store.View) error {
	if w.logID == "" {
		return nil
	}
	w.terms = w.service.loadTermList(view)
	actual := w.terms.findLogID(w.logIndex)
	if actual != "" && w.logID != apitypes.QueryLogID && actual != w.logID {
		return errcode.New(errcode.HistoryMismatch, "the watch resumes after index %d of log %.40q, but that index of "+
			"this node belongs to log %q; the voters may have returned to older machine images",
			w.logIndex, w.logID, actual)
	}
	return nil
}
