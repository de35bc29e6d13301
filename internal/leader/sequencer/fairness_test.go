package sequencer

import (
	"slices"
	"testing"
	"time"

	"github.com/hulvane/epilog/internal/base/testutil"
	"github.com/hulvane/epilog/internal/model/kv"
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

func TestFloodDoesNotDelayTheBatchesOfAnotherToken(t *testing.T) {
	// The batches are an eleventh of the guaranteed rate, and the flood is four times the rated load.
	const batchSize, batchInterval, floodWriteSize, maxLatency = 600, 2 * time.Second, 12, time.Second
	for name, test := range map[string]struct {
		siteRate float64
		floodOps []kv.Op
	}{
		"ordinary values": {1.25, buildOrdinaryPuts("app/", 3000)},
		"random values":   {4, buildPuts("app/", 3000, 740)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := startVersionedSite(t, buildPuts("set/", 1, 1))
			site.rate = test.siteRate
			flood := func(duration time.Duration) {
				for end := site.now + duration; site.now < end; site.reportProgress() {
					start := int(site.now/time.Millisecond) * floodWriteSize % len(test.floodOps)
					site.submitRequest(txn.Request{Token: writerSecret, Ops: test.floodOps[start:][:floodWriteSize]})
					site.runFor(time.Millisecond)
				}
			}
			flood(batchInterval)
			for range 4 {
				batch := site.submitRequest(txn.Request{Ops: buildOrdinaryPuts("other/", batchSize)})
				flood(maxLatency)
				site.requireCommitted([]*Submission{batch})
				flood(batchInterval - maxLatency)
			}
			if site.maxLag > 2700*time.Millisecond {
				t.Errorf("lag = %v, expected at most 2.7s", site.maxLag)
			}
		})
	}
}
