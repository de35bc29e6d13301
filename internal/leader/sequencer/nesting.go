package sequencer

import (
	"bytes"

	"github.com/hulvane/epilog/internal/leader/policy"
	"github.com/hulvane/epilog/internal/leader/versions"
	"github.com/hulvane/epilog/internal/leader/writeset"
	"github.com/hulvane/epilog/internal/model/errcode"
	"github.com/hulvane/epilog/internal/model/kv"
)

// checkNewMarks refuses submission if it adds a mark that would put a key under more than policy.MaxMarkDepth.
func (c *Core) checkNewMarks(submission *Submission) error {
	for prefix := range versions.ScanNewMarks(submission.then.writes) {
		rules, err := c.loadRules()
		if err != nil {
			return err
		}
		rules = rules.MatchSorted(writeset.New([]kv.Op{kv.DeletePrefix(kv.User, prefix)}))
		if depth, isMarked := measureMarkDepth(rules, prefix); !isMarked && depth >= policy.MaxMarkDepth {
			return errcode.New(errcode.TooLarge, "keeping the versions of prefix %q would nest %d such prefixes, "+
				"over the limit of %d", prefix, depth+1, policy.MaxMarkDepth)
		}
	}
	return nil
}

// measureMarkDepth returns the most marks that cover one key under prefix. rules is in key order.
func measureMarkDepth(rules policy.Rules, prefix []byte) (depth int, isMarked bool) {
	var enclosing [][]byte
	for _, rule := range rules {
		marked := rule.Keys.Start
		if !rule.IsVersioned || !bytes.HasPrefix(prefix, marked) && !bytes.HasPrefix(marked, prefix) {
			continue
		}
		for len(enclosing) > 0 && !bytes.HasPrefix(marked, enclosing[len(enclosing)-1]) {
			enclosing = enclosing[:len(enclosing)-1]
		}
		enclosing = append(enclosing, marked)
		depth, isMarked = max(depth, len(enclosing)), isMarked || len(marked) == len(prefix)
	}
	return depth, isMarked
}
