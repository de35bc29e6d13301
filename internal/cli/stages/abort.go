package stages

import (
	"context"
	"fmt"

	"github.com/hulvane/epilog/client"
)

// maxReasonLength keeps the reason, which may quote the check's output, within the limit of a commit's message.
const maxReasonLength = 900

// endFailedRollout aborts the rollout because of cause, unless someone else has ended it.
func (d *Driver) endFailedRollout(ctx context.Context, cause error) (result client.RolloutResult, err error) {
	// The cause is then that the rollout has ended. An abort would withdraw what another user has just finished.
	if client.CodeOf(cause) == client.ConditionFailed {
		rollout, err := d.Cluster.FetchRollout(ctx)
		switch {
		case err != nil:
			return result, fmt.Errorf("%w; `epilog rollout status` shows its state", cause)
		case rollout.State == client.RolloutAborted:
			return result, fmt.Errorf("%s aborted the rollout at index %d (reason: %q)", rollout.End.Author,
				rollout.End.Index, rollout.End.Reason)
		case rollout.State != client.RolloutActive:
			d.ReportProgress("%s finished the rollout before its stages had passed", rollout.End.Author)
			return d.Cluster.FinishRollout(ctx)
		}
	}
	index, err := d.Cluster.AbortRollout(ctx, fmt.Sprintf("%.*s", maxReasonLength, cause.Error()))
	switch {
	case client.CodeOf(err) == client.ConditionFailed:
		return result, fmt.Errorf("%w\nThe rollout cannot be aborted: %w", cause, err)
	case err != nil:
		return result, fmt.Errorf("%w\nThe abort failed too: %w\nUnless the rollout was finished, the leader "+
			"aborts it %s after its last renewal; `epilog rollout status` shows its state", cause, err, d.RevertAfter)
	}
	return result, fmt.Errorf("%w\nThe rollout is aborted at index %d", cause, index)
}
