package stages

import (
	"context"
	"errors"
	"fmt"

	"github.com/hulvane/epilog/client"
)

// maxReasonLength keeps the reason, which may quote the check's output, within the limit of a commit's message.
const maxReasonLength = 900

// ErrUnknownEnd is part of the error of a Driver that could not learn whether the version was withdrawn.
var ErrUnknownEnd = errors.New("`epilog rollout status` shows its state")

// endFailedRollout aborts the rollout because of cause, unless it has ended.
func (d *Driver) endFailedRollout(ctx context.Context, cause error) (result client.RolloutResult, err error) {
	// The cause is then that the rollout has ended. An abort would withdraw what another user has just finished.
	if client.CodeOf(cause) == client.ConditionFailed {
		if result, err = d.reportEnd(ctx, cause); !errors.Is(err, errActive) {
			return result, err
		}
	}
	index, err := d.Cluster.AbortRollout(ctx, fmt.Sprintf("%.*s", maxReasonLength, cause.Error()))
	switch {
	case client.CodeOf(err) == client.ConditionFailed: // A finish whose response was lost may have committed.
		return d.reportEnd(ctx, fmt.Errorf("%w\nThe rollout cannot be aborted: %w", cause, err))
	case err != nil:
		return result, fmt.Errorf("%w\nThe abort failed too: %w\nUnless the rollout was finished, the leader "+
			"aborts it %s after its last renewal; %w", cause, err, d.RevertAfter, ErrUnknownEnd)
	}
	return result, fmt.Errorf("%w\nThe rollout is aborted at index %d", cause, index)
}

var errActive = errors.New("the rollout is active")

// reportEnd returns the result of a rollout that cause suggests has ended, or an error that wraps errActive.
func (d *Driver) reportEnd(ctx context.Context, cause error) (result client.RolloutResult, err error) {
	switch rollout, err := d.Cluster.FetchRollout(ctx); {
	case err != nil:
		return result, fmt.Errorf("%w; %w", cause, ErrUnknownEnd)
	case rollout.State == client.RolloutActive:
		return result, fmt.Errorf("%w; %w; %w", cause, errActive, ErrUnknownEnd)
	case rollout.State == client.RolloutAborted:
		return result, fmt.Errorf("%s aborted the rollout at index %d (reason: %q)", rollout.End.Author,
			rollout.End.Index, rollout.End.Reason)
	default:
		d.ReportProgress("%s has finished the rollout", rollout.End.Author)
	}
	if result, err = d.Cluster.FinishRollout(ctx); err != nil {
		err = fmt.Errorf("the rollout is finished, but its result is unknown: %w; %w", err, ErrUnknownEnd)
	}
	return result, err
}
