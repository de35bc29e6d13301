package sequencer

import (
	"slices"
	"testing"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/txn"
)

func TestTokenThatUsesUpATurnLetsOthersPass(t *testing.T) {
	queue := submissionQueue{added: make(chan struct{}, 1)}
	addSubmission := func(token string) (*Submission, error) {
		submission := &Submission{Request: &txn.Request{Token: token}}
		return submission, queue.addSubmission(submission)
	}
	first, _ := addSubmission("expensive")
	for range maxQueuedCount - 2 {
		_, _ = addSubmission("expensive")
	}
	other, err := addSubmission("other")
	testutil.RequireNoError(t, err)
	refused := queue.returnSubmissions(queue.takeSubmissions(maxSubmissionsPerTick), "expensive")
	later, err := addSubmission("other")
	testutil.RequireNoError(t, err)
	all := queue.takeSubmissions(maxQueuedCount)
	if !slices.Equal(all[:2], []*Submission{other, first}) || all[len(all)-1] != later ||
		len(all)+len(refused) != maxQueuedCount+1 || slices.Contains(refused, other) {
		t.Errorf("%d submissions wait and %d are refused, expected all, and the other token's first",
			len(all), len(refused))
	}
}
