package service

import (
	"time"

	"github.com/hulvane/epilog/internal/leader/sequencer"
	"github.com/hulvane/epilog/internal/model/kv"
	"github.com/hulvane/epilog/internal/model/txn"
)

// CheckPublication returns the error with which guards and freezes would refuse request,
// which has a Publication. It needs only the right to read that prefix.
func (r *Read) CheckPublication(request *txn.Request) error {
	if err := r.caller.checkRange(kv.PrefixRange(request.Publication.Prefix)); err != nil {
		return err
	}
	return r.Guard(func() error { return sequencer.PreviewRules(r.view, request, time.Now().UnixNano()) })
}
