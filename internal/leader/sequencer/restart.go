package sequencer

import (
	"bytes"
	"math"

	"github.com/hulvane/epilog/internal/model/kv"
)

// maxUnlockedRestartCount bounds how often a job whose staged operations cannot be patched
// stages them again without its lock. After that it keeps the lock, so that it ends.
const maxUnlockedRestartCount = 3

// restartWithoutLock makes the next round of staging count as the first, and protects it from the
// writes that would make its operations obsolete again. The evaluation of j must have operations.
func (j *job) restartWithoutLock() {
	j.restartCount++
	j.roundSize = math.MaxInt
	if submission := j.submissions[0]; submission.isDifference() || submission.Request.KeepsPermanentKeys {
		j.protectedWrites = j.evaluation.writes[0]
	}
}

// isRestartedBy reports whether submission is small and may make one of the protectedWrites of j obsolete.
func (j *job) isRestartedBy(submission *Submission) bool {
	if j.protectedWrites == nil || submission.size > maxInlineSize {
		return false
	}
	for _, candidate := range [...]branch{submission.then, submission.otherwise} {
		for put := range candidate.writes.ScanPuts(kv.User, kv.Range{}) {
			if j.protectedWrites.ContainsKey(kv.User, put.Key) && j.isMadeObsoleteBy(put) {
				return true
			}
		}
	}
	return false
}

// isMadeObsoleteBy reports whether j may omit its operation on the key of put once that is stored.
func (j *job) isMadeObsoleteBy(put *kv.Op) bool {
	request := j.submissions[0].Request
	if j.submissions[0].completion != nil {
		// Any permanent put withdraws its key from the rollout. No client waits for a completion, so such puts go
		// first until one more restart would stage under the lock, and delay the writes of all other keys too.
		return put.ExpiresAt == 0 && j.restartCount == maxUnlockedRestartCount
	}
	for staged := range j.protectedWrites.ScanPuts(kv.User, put.Range()) {
		if request.KeepsPermanentKeys {
			return staged.ExpiresAt != 0 && put.ExpiresAt == 0
		}
		intent := request.GetIntent()
		keepsTemporaryKeys := intent != nil && intent.Target != "" && !request.Publication.Prune
		if keepsTemporaryKeys && staged.ExpiresAt != 0 && put.ExpiresAt != 0 {
			return true // A rollback keeps a temporary key, whatever its value.
		}
		return bytes.Equal(staged.Value, put.Value) && (staged.ExpiresAt == 0) == (put.ExpiresAt == 0)
	}
	return request.Publication != nil && put.ExpiresAt != 0 // It does not delete a temporary key.
}
